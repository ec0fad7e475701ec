"""A removed node that returns before cluster version 3 exits without salvaging the only copy of a write.

With --control, the upgrade ends before the node starts.
"""

import argparse
import time

from recovery_cluster import Cluster, log, run_scenario, wait_until
from removal_of_node_with_salvage import read_placement, recover_without_unshipped_write


def upgrade_nodes(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.run_command("cluster", "ok-to-stop", name, "--wait=60s")
        cluster.stop_nodes(name)
        cluster.start_nodes(name)


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.old_launcher, arguments.base_port) as cluster:
        wait_until(lambda: cluster.read_cluster_version("west-1") == 2, 60, "cluster version 2")
        cluster.launcher = arguments.launcher
        upgrade_nodes(cluster, "east-2", "east-3", "west-2", "west-3")
        recover_without_unshipped_write(cluster)
        cluster.run_command("link", "heal")
        cluster.run_command("cluster", "add-node", "west-4", check=False)
        cluster.fetch_json("west-3", "POST", "/v1/cluster/nodes/west-1/remove")
        wait_until(lambda: read_placement(cluster)["state"] == "removed", 120, "removal of west-1")
        if arguments.control:
            upgrade_nodes(cluster, "east-1")
        cluster.start_nodes("west-1")
        if not arguments.control:
            time.sleep(30)
            upgrade_nodes(cluster, "east-1")
        deadline = time.monotonic() + 90
        while cluster.find_process_id("west-1") and time.monotonic() < deadline:
            time.sleep(1)
        time.sleep(3)
        document = cluster.get_document("east-1", "unshipped")
        log(f"document={document}, is_running={bool(cluster.find_process_id('west-1'))}")
        return bool(document != 1)


if __name__ == "__main__":
    run_scenario(detect_bug, needs_old_launcher=True)
