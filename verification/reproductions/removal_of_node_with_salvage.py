"""`cluster remove-node` of a stopped node succeeds although its salvage files hold the only copy of a write.

The other nodes restart during the removal. With --control they do not.
"""

import argparse
import signal
import time
from typing import Any

from recovery_cluster import Cluster, log, require, run_scenario, wait_until

REMAINING_NODES = ("west-2", "west-3", "west-4")


def stop_third_node(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "ok-to-stop", "west-3", "--wait=60s")
    cluster.stop_nodes("west-3")


def has_pending_files(cluster: Cluster) -> bool:
    return any(cluster.get_data_directory("west-1").glob("salvage/*.pending"))


def recover_on_third_node(cluster: Cluster) -> None:
    """Requires that all nodes of west are down. Leaves west-1 down, and replaces the disk of west-2."""
    cluster.start_nodes("west-3")
    recover = ("cluster", "recover", "--site=west")
    wait_until(lambda: "16 partitions of west" in cluster.run_command(*recover, check=False)[1], 60, "blocked site")
    cluster.run_command(*recover, "--yes", "--single-copy")
    cluster.wipe_disks("west-2")
    cluster.start_nodes("west-2")


def recover_without_unshipped_write(cluster: Cluster) -> None:
    """Leaves the link cut, and west-1 down with the write of the key `unshipped`."""
    cluster.wait_until_healthy()
    cluster.run_command("cluster", "ok-to-stop", "west-3", "--wait=60s")
    cluster.run_command("link", "cut")
    cluster.stop_nodes("west-3", signal_number=signal.SIGKILL)
    wait_until(lambda: cluster.send_request("west-1", "PUT", "/v1/documents/unshipped", b"1")[0] // 100 == 2, 60, "put")
    cluster.stop_nodes("west-1", "west-2", signal_number=signal.SIGKILL)
    recover_on_third_node(cluster)


def read_placement(cluster: Cluster) -> Any:
    nodes = cluster.fetch_json("west-3", "GET", "/v1/cluster/nodes")["nodes"]
    return next(node for node in nodes if node["name"] == "west-1")


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        recover_without_unshipped_write(cluster)
        cluster.start_nodes("west-1")
        cluster.run_command("cluster", "add-node", "west-4")
        require(has_pending_files(cluster), "west-1 has no pending file")
        time.sleep(3)
        cluster.stop_nodes("west-1")
        cluster.fetch_json("west-3", "POST", "/v1/cluster/nodes/west-1/remove")
        wait_until(lambda: read_placement(cluster)["replica_count"] == 0, 120, "evacuation of west-1")
        cluster.run_command("cluster", "ok-to-stop", "west-3", "--wait=60s")
        if not arguments.control:
            cluster.stop_nodes(*REMAINING_NODES, signal_number=signal.SIGKILL)
            cluster.start_nodes(*REMAINING_NODES)
        time.sleep(45)
        log("state of west-1:", state := read_placement(cluster)["state"])
        if state == "leaving" and not arguments.control:
            log(*cluster.run_command("cluster", "remove-node", "west-1", check=False))
            log(*cluster.run_command("cluster", "remove-node", "west-1", "--yes"))
        return bool(state == "removed")


if __name__ == "__main__":
    run_scenario(detect_bug)
