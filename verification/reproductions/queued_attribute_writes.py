"""Queues 200 small attribute writes behind the lock of a document of 20 MiB. In release 0.2.0 that stopped the site.

A write that the queue refuses is sent again under the next lock, so all of them land from a queue, each within 10 s.
--control uses a body of 1 KiB.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import Cluster, log, require, run_scenario, wait_until

WRITE_COUNT = 200
NODES = ("east-1", "east-2", "east-3", "west-1", "west-2", "west-3")

# The documented capacity of the queue of a document of 20 MiB.
MIN_ACCEPTED_COUNT = 17


def lock_document(cluster: Cluster, path: str) -> str:
    """Returns the token. A lock is refused while the engine flushes the previous writes."""
    deadline = time.monotonic() + 60
    while (response := cluster.send_request("east-1", "POST", f"{path}/lock?ttl=30s"))[0] == 503:
        require(time.monotonic() < deadline, f"lock was refused for 60 s: body={response[1][:300]!r}")
        time.sleep(0.2)
    require(response[0] == 200, f"lock failed: status={response[0]}, body={response[1][:300]!r}")
    return str(json.loads(response[1])["token"])


def queue_writes(cluster: Cluster, key: str, values: range) -> int:
    """Queues values in order under one lock until one is refused, unlocks, and returns the last accepted value."""
    path = f"/v1/documents/{key}"
    token = lock_document(cluster, path)
    last_value = values.start - 1
    for value in values:
        status, body = cluster.send_request(
            "east-1", "PUT", f"{path}/attributes/scan", b"%d" % value, {"Prefer": "respond-async"}
        )
        if status == 503:
            break
        require(status == 202, f"write was not queued: status={status}, body={body[:300]!r}")
        last_value = value
    accepted_count = last_value - values.start + 1
    require(accepted_count >= min(MIN_ACCEPTED_COUNT, len(values)), f"early refusal: accepted_count={accepted_count}")
    cluster.send_request("east-1", "DELETE", f"{path}/lock", headers={"Lock-Token": token})
    return last_value


def has_landed(cluster: Cluster, key: str, value: int) -> bool:
    """Returns whether the attribute has the value within 10 s."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        status, body = cluster.send_request("east-1", "GET", f"/v1/documents/{key}/metadata", timeout_s=2)
        if status == 200 and json.loads(body)["attributes"].get("scan") == value:
            return time.monotonic() < deadline
        time.sleep(0.05)
    return False


def warm_up_drain(cluster: Cluster, key: str) -> None:
    """Drains queues of a small document, so that the JIT has compiled the drain as on a node in production."""
    cluster.put_document("east-1", key, {})
    for start in range(0, 1200, 100):
        require(has_landed(cluster, key, queue_writes(cluster, key, range(start, start + 100))), "warm-up is late")


def check_queue(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, heap="2GiB", wal_size="", wal_segment_size="") as cluster:
        cluster.wait_until_healthy()
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda index: warm_up_drain(cluster, f"small-{index}"), range(32)))
        body = os.urandom(1 << 10 if arguments.control else 20 << 20)
        cluster.fetch_json("east-1", "PUT", "/v1/documents/manifest", body)
        wait_until(lambda: cluster.send_request("west-1", "GET", "/v1/documents/manifest")[1] == body, 30, "copy")
        last_value = 0
        while last_value < WRITE_COUNT:
            last_value = queue_writes(cluster, "manifest", range(last_value + 1, WRITE_COUNT + 1))
            is_landed = has_landed(cluster, "manifest", last_value)
            dead_nodes = [name for name in NODES if not cluster.find_process_id(name)]
            log(f"last_value={last_value}, is_landed={is_landed}, dead_nodes={dead_nodes}")
            if dead_nodes or not is_landed:
                return True
        return False


if __name__ == "__main__":
    run_scenario(check_queue)
