#!/usr/bin/env python3
"""A restored site applies a future-dated write of the other site again, and gives the next write a forgotten version.

--control restarts the site from its current disks.
"""

import argparse
import time

from recovery_cluster import (
    EAST_NODES,
    WEST_NODES,
    Cluster,
    log,
    require,
    run_scenario,
    wait_until,
)

KEY = "pallet"
CLOCK_SETTLING_TIME_S = 6


def set_clock_offset(cluster: Cluster, offset_millis: int) -> None:
    for name in EAST_NODES + WEST_NODES:
        cluster.fetch_json(name, "PUT", "/v1/faults/clock", b'{"offset_millis":%d}' % offset_millis)
    time.sleep(CLOCK_SETTLING_TIME_S)


def wait_for_body(cluster: Cluster, name: str, body: str) -> None:
    wait_until(lambda: cluster.get_document(name, KEY) == body, 60, f"body={body} at {name}")


def detect_reissued_version(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=1) as cluster:
        cluster.wait_until_healthy()
        cluster.put_document("east-1", KEY, "initial")
        wait_for_body(cluster, "west-1", "initial")
        cluster.fetch_json("east-1", "POST", f"/v1/documents/{KEY}/lock?ttl=30s")
        set_clock_offset(cluster, 3_600_000)
        log("queued:", cluster.put_document("west-1", KEY, "queued"))
        set_clock_offset(cluster, 0)
        require(cluster.get_document("east-1", KEY) == "initial", "the lock expired before the copy")
        cluster.stop_nodes(*EAST_NODES)
        cluster.copy_disks(*EAST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "queued")
        forgotten = cluster.put_document("east-1", KEY, "forgotten")
        wait_for_body(cluster, "west-1", "forgotten")

        cluster.run_command("link", "cut")
        cluster.stop_nodes(*EAST_NODES)
        if not arguments.control:
            cluster.restore_disks(*EAST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "forgotten" if arguments.control else "queued")
        new = cluster.put_document("east-1", KEY, "new")
        cluster.run_command("link", "heal")
        wait_until(lambda: cluster.run_command("verify", check=False)[0] == 0, 60, "identical sites")

        log(f"forgotten={forgotten}, new={new}, body={cluster.get_document('east-1', KEY)}")
        log("conflict records:", cluster.list_conflicts("east-1"))
        return bool(forgotten["version"] == new["version"])


if __name__ == "__main__":
    run_scenario(detect_reissued_version)
