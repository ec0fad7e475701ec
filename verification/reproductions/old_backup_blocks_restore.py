"""A complete backup of release 0.2.0 cannot be restored if a conflict record has an indented attribute.

Release 0.2.0 restores the same backup. With --control, the attribute is not indented.
"""

import argparse
import json

from recovery_cluster import (
    EAST_NODES,
    WEST_NODES,
    Cluster,
    log,
    require,
    run_scenario,
    wait_until,
)


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.old_launcher, arguments.base_port) as cluster:
        wait_until(lambda: cluster.read_cluster_version("west-1") == 2, 60, "cluster version 2")
        cluster.put_document("east-1", "shipment", 1)
        cluster.run_command("link", "cut")
        cluster.put_document("east-1", "pallet", "east")
        attribute = json.dumps({"dock": 1}, indent=None if arguments.control else "\t").encode()
        cluster.fetch_json("east-1", "PUT", "/v1/documents/pallet/attributes/route", attribute)
        cluster.put_document("west-1", "pallet", "west")
        cluster.run_command("link", "heal")
        wait_until(lambda: len(cluster.list_conflicts("east-1")) == 2, 60, "two conflict records")
        cluster.run_command("backup", "create", "backups")
        cluster.fetch_json("east-1", "DELETE", "/v1/documents/shipment")
        log("release 0.2.0:", cluster.run_command("backup", "restore", "backups", "--yes")[1].splitlines()[-1])
        require(cluster.get_document("east-1", "shipment") == 1, "release 0.2.0 did not restore the document")

        cluster.stop_nodes(*EAST_NODES, *WEST_NODES)
        cluster.launcher = arguments.launcher
        cluster.start_nodes(*EAST_NODES, *WEST_NODES)
        cluster.wait_until_healthy()
        cluster.fetch_json("east-1", "DELETE", "/v1/documents/shipment")
        log(cluster.run_command("backup", "list", "backups", "--verify")[1])
        exit_status, output = cluster.run_command("backup", "restore", "backups", "--yes", check=False)
        log(output)
        document = cluster.get_document("east-1", "shipment")
        log(f"document={document}, expected=1")
        return bool(document != 1 or exit_status != 0)


if __name__ == "__main__":
    run_scenario(detect_bug, needs_old_launcher=True)
