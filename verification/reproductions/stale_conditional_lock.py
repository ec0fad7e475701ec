"""Sends lock requests with If-Match beside a writer of the same document, and counts the locks that east grants.

The bug shows if a request that was answered with 412 took a lock. --control omits the writer.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster_support import Cluster, create_parser, run_script, start_cluster

PATH = "/v1/documents/pallet-7"
EAST_NODES = ("east-1", "east-2", "east-3")
DURATION_S = 15


def count_granted_locks(cluster: Cluster) -> int:
    return sum(
        int(float(line.split()[-1]))
        for node in EAST_NODES
        for line in cluster.require_success(node, "GET", "/metrics").body.decode().splitlines()
        if line.startswith("twinsite_store_locks_granted_total")
    )


def write_document(cluster: Cluster, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.002):
        cluster.require_success("east-1", "PUT", PATH, b"{}")


def request_locks(cluster: Cluster) -> Counter[int]:
    """Returns the number of lock requests by response status."""
    statuses: Counter[int] = Counter()
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        node = EAST_NODES[statuses.total() % len(EAST_NODES)]
        cas = cluster.require_success(node, "GET", f"{PATH}/metadata").parse_json()["cas"]
        response = cluster.send_request(node, "POST", f"{PATH}/lock", headers={"If-Match": f'"{cas}"'})
        statuses[response.status] += 1
        if response.status == 200:
            cluster.require_success(
                node, "DELETE", f"{PATH}/lock", None, {"Lock-Token": response.parse_json()["token"]}
            )
    return statuses


def detect_bug() -> bool:
    arguments = create_parser(__doc__).parse_args()
    with start_cluster(arguments, ["--partitions=16", "--shards=1"]) as cluster, ThreadPoolExecutor() as executor:
        cluster.require_success("east-1", "PUT", PATH, b"{}")
        stop_event = threading.Event()
        if arguments.control:
            stop_event.set()
        writer = executor.submit(write_document, cluster, stop_event)
        try:
            statuses = request_locks(cluster)
        finally:
            stop_event.set()
        writer.result()
        time.sleep(2)
        granted_count = count_granted_locks(cluster)
    print(f"statuses={dict(statuses)}, granted_count={granted_count}")
    if set(statuses) != ({200} if arguments.control else {200, 412}) or granted_count < statuses[200]:
        raise RuntimeError("the statuses or the metric do not allow a verdict")
    return granted_count > statuses[200]


if __name__ == "__main__":
    run_script(detect_bug)
