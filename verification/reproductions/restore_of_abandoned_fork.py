"""East returns to a copy from before its first write while west is wiped, and is later restored from a newer copy.

The sites stay different. With --control the newer copy is not restored.
"""

import argparse

from recovery_cluster import (
    EAST_NODES,
    WEST_NODES,
    Cluster,
    log,
    run_scenario,
)


def restart_east(cluster: Cluster, copy_label: str | None = None) -> None:
    cluster.stop_nodes(*EAST_NODES)
    if copy_label:
        cluster.copy_disks(*EAST_NODES, label=copy_label)
    cluster.start_nodes(*EAST_NODES)
    cluster.wait_until_healthy()
    cluster.run_command("verify")


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=1) as cluster:
        cluster.wait_until_healthy()
        restart_east(cluster, "older")
        cluster.put_document("east-1", "pallet", 1)
        # Each restart raises the generation of the fork that will be abandoned.
        for _ in range(5):
            restart_east(cluster)
        cluster.stop_nodes(*EAST_NODES, *WEST_NODES)
        cluster.copy_disks(*EAST_NODES, label="newer")
        cluster.restore_disks(*EAST_NODES, label="older")
        cluster.wipe_disks(*WEST_NODES)
        cluster.start_nodes(*EAST_NODES, *WEST_NODES)
        cluster.wait_until_healthy()
        cluster.put_document("east-1", "other", 2)
        cluster.run_command("verify")

        cluster.stop_nodes(*EAST_NODES)
        if not arguments.control:
            cluster.restore_disks(*EAST_NODES, label="newer")
        cluster.start_nodes(*EAST_NODES)
        cluster.wait_until_healthy()

        exit_code, output = cluster.run_command("verify", check=False)
        log("verify:", output)
        documents = [[cluster.get_document(name, key) for key in ("pallet", "other")] for name in ("east-1", "west-1")]
        log("documents at east and west:", documents)
        return exit_code != 0 or documents != [[404 if arguments.control else 1, 2]] * 2


if __name__ == "__main__":
    run_scenario(detect_bug)
