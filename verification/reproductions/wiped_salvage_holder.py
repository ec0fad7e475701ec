"""A node with pending salvage files returns with an empty disk, and no alert says that their writes are missing.

With --control it keeps its disk.
"""

import argparse
import time

from recovery_cluster import Cluster, log, run_scenario, wait_until
from removal_of_node_with_salvage import (
    has_pending_files,
    recover_without_unshipped_write,
)


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        recover_without_unshipped_write(cluster)
        cluster.start_nodes("west-1")
        wait_until(lambda: has_pending_files(cluster), 60, "salvage")
        cluster.run_command("cluster", "ok-to-stop", "west-1", "--wait=60s")
        time.sleep(3)
        cluster.stop_nodes("west-1")
        if not arguments.control:
            cluster.wipe_disks("west-1")
        cluster.start_nodes("west-1")
        cluster.run_command("link", "heal")
        time.sleep(30)
        log("document:", document := cluster.get_document("east-1", "unshipped"))
        log("alerts:", alerts := cluster.list_alerts("west-3"))
        log("holders:", cluster.fetch_json("west-3", "GET", "/v1/cluster/nodes")["nodes_with_pending_salvage"])
        return document != 1 and not any("writes_salvaged: west-1" in alert for alert in alerts)


if __name__ == "__main__":
    run_scenario(detect_bug)
