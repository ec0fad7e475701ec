#!/usr/bin/env python3
"""A forgotten write is lost without a record if a new write takes its version and a third replaces both.

--control omits the second restart, so that the new write gets a version of its own.
"""

import argparse
import base64
import os
import signal

from recovery_cluster import (
    EAST_NODES,
    WEST_NODES,
    Cluster,
    log,
    require,
    run_scenario,
    wait_until,
)
from version_reissued_after_replay import KEY, set_clock_offset, wait_for_body

DOCUMENT_PATH = f"/v1/documents/{KEY}"


def signal_nodes(cluster: Cluster, names: tuple[str, ...], signal_number: int) -> None:
    for process_id in filter(None, map(cluster.find_process_id, names)):
        os.kill(process_id, signal_number)


def detect_missing_record(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=1) as cluster:
        cluster.wait_until_healthy()
        set_clock_offset(cluster, 3_600_000)
        cluster.put_document("east-1", KEY, "initial")
        set_clock_offset(cluster, 0)
        wait_for_body(cluster, "west-1", "initial")
        # A restart would make the forgotten write skip a gap.
        signal_nodes(cluster, EAST_NODES, signal.SIGSTOP)
        cluster.copy_disks(*EAST_NODES)
        signal_nodes(cluster, EAST_NODES, signal.SIGCONT)
        log("forgotten:", cluster.put_document("east-1", KEY, "forgotten"))
        wait_for_body(cluster, "west-1", "forgotten")

        signal_nodes(cluster, WEST_NODES, signal.SIGSTOP)
        cluster.stop_nodes(*EAST_NODES, signal_number=signal.SIGKILL)
        cluster.restore_disks(*EAST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "initial")
        cluster.fetch_json("east-1", "POST", f"{DOCUMENT_PATH}/lock?ttl=10s")
        status, _ = cluster.send_request("east-1", "PUT", DOCUMENT_PATH, b'"new"', {"Prefer": "respond-async"})
        require(status == 202, f"the write was not queued: status={status}")
        if not arguments.control:
            cluster.stop_nodes(*EAST_NODES, signal_number=signal.SIGKILL)
            cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "new")
        cluster.put_document("east-1", KEY, "third")
        signal_nodes(cluster, WEST_NODES, signal.SIGCONT)
        wait_until(lambda: cluster.run_command("verify", check=False)[0] == 0, 60, "identical sites")
        cluster.wait_until_healthy()

        losers = [base64.b64decode(record["loser"]["body_base64"]) for record in cluster.list_conflicts("east-1")]
        log(f"losers={losers}")
        return b'"forgotten"' not in losers


if __name__ == "__main__":
    run_scenario(detect_missing_record)
