"""Replicated writes of large documents land more than 10 s after the end of a lock, without any fault.

East locks four documents of one partition for 30 s. West meanwhile writes them with bodies of 1 MiB, at a rate that
the stream sustains. The holder then writes each document. --control uses bodies of 1 KiB.
"""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import (
    Cluster,
    create_parser,
    get_partition,
    run_script,
    start_cluster,
)

PARTITION_COUNT = 16
KEY_COUNT = 4
WRITER_COUNT = 8
WRITES_PER_S = 70
WRITE_DURATION_S = 26
DEADLINE_S = 10


def count_queued_writes(cluster: Cluster, keys: list[str]) -> int:
    reports = [cluster.require_success("east-1", "GET", f"/v1/documents/{key}/explain").parse_json() for key in keys]
    return sum(site["queued_write_count"] for report in reports for site in report["sites"])


def read_west_entries(cluster: Cluster, node: str, keys: list[str]) -> list[str]:
    paths = [f"/v1/documents/{key}/metadata" for key in keys]
    return [cluster.require_success(node, "GET", path).parse_json()["vector"]["west"] for path in paths]


def write_documents(cluster: Cluster, keys: list[str], body: bytes, writer_index: int, start_time: float) -> int:
    acknowledged_count = 0
    for index in itertools.count(writer_index, WRITER_COUNT):
        time.sleep(max(0, start_time + index / WRITES_PER_S - time.monotonic()))
        if time.monotonic() > start_time + WRITE_DURATION_S:
            break
        path = f"/v1/documents/{keys[index % KEY_COUNT]}"
        acknowledged_count += cluster.send_request(f"west-{writer_index % 3 + 1}", "PUT", path, body).status == 200
    return acknowledged_count


def detect_bug() -> bool:
    arguments = create_parser(__doc__).parse_args()
    with start_cluster(arguments, ["--partitions", str(PARTITION_COUNT), "--shards", "2"]) as cluster:
        names = (f"pallet-{index}" for index in itertools.count())
        keys = list(
            itertools.islice((key for key in names if get_partition(key.encode(), PARTITION_COUNT) == 3), KEY_COUNT)
        )
        for key in keys:
            cluster.require_success("east-1", "PUT", f"/v1/documents/{key}", b"{}")
        start_time = time.monotonic()
        tokens = [cluster.lock_document("east-1", key) for key in keys]
        body = os.urandom(1 << 10 if arguments.control else 1 << 20)
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            counts = executor.map(
                lambda index: write_documents(cluster, keys, body, index, start_time), range(WRITER_COUNT)
            )
            acknowledged_count = sum(counts)
        time.sleep(max(0, start_time + WRITE_DURATION_S + 2 - time.monotonic()))
        queued_count = count_queued_writes(cluster, keys)
        for key, token in zip(keys, tokens, strict=True):
            cluster.send_request("east-1", "PUT", f"/v1/documents/{key}", b"{}", {"Lock-Token": token})
        release_time = time.monotonic()
        time.sleep(DEADLINE_S)
        # Writes that arrive after the first count only add to the queues, so this is a lower bound.
        late_count = count_queued_writes(cluster, keys) - max(0, acknowledged_count - queued_count)
        expected_entries = read_west_entries(cluster, "west-1", keys)
        while read_west_entries(cluster, "east-1", keys) != expected_entries and time.monotonic() < release_time + 90:
            time.sleep(0.2)
        print(
            f"acknowledged_count={acknowledged_count}, queued_count={queued_count}, late_count={max(0, late_count)}, "
            f"drain_s<={time.monotonic() - release_time:.1f}, load_average={os.getloadavg()[0]:.0f}"
        )
        return late_count > 0


if __name__ == "__main__":
    run_script(detect_bug)
