"""A backlog of a few small writes is elided if the other site had no quorum for over 30 s, although no disk is full.

The target's change feed then lacks the replaced writes. --control stops the nodes for 10 s instead.
"""

import argparse
import json
import signal
import time

from recovery_cluster import Cluster, log, run_scenario, wait_until

WRITE_COUNT = 20


def check_feed(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=4) as cluster:
        cluster.wait_until_healthy()
        cluster.stop_nodes("west-2", "west-3", signal_number=signal.SIGKILL)
        time.sleep(2)
        keys = [f"pallet-{index}" for index in range(8)]
        for count in range(1, WRITE_COUNT + 1):
            for key in keys:
                cluster.put_document("east-1", key, {"count": count, "padding": "x" * 200})
        time.sleep(8 if arguments.control else 36)
        cluster.start_nodes("west-2", "west-3")

        def has_last_writes() -> bool:
            documents = [cluster.get_document("west-1", key) for key in keys]
            return all(isinstance(document, dict) and document["count"] == WRITE_COUNT for document in documents)

        wait_until(has_last_writes, 60, "last writes at west")
        lines = cluster.send_request("west-1", "GET", "/v1/changes")[1].splitlines()
        changes = [json.loads(line) for line in lines if line.strip()]
        coalesced_count = sum(bool(change.get("coalesced")) for change in changes)
        expected_count = WRITE_COUNT * len(keys)
        log(f"feed at west: line_count={len(changes)}, expected={expected_count}, coalesced_count={coalesced_count}")
        return len(changes) < expected_count


if __name__ == "__main__":
    run_scenario(check_feed)
