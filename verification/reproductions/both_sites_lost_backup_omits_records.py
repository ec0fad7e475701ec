"""After the loss of both sites, a new backup neither requires nor restores the backup that alone holds the conflict records.

The documents are restored into the first site that returns, which defers the records to `--conflicts-only`. A scheduled
backup runs before that command. With --control, it does not.
"""

import argparse
import json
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

RECORD_COUNT = 20


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        backup_directory = cluster.root / "backups"
        cluster.run_command("link", "cut")
        for index in range(RECORD_COUNT):
            cluster.put_document("east-1", f"pallet-{index}", "east")
            cluster.put_document("west-1", f"pallet-{index}", "west")
        cluster.run_command("link", "heal")
        cluster.run_command("verify")
        require(len(cluster.list_conflicts("east-1")) == RECORD_COUNT, "the conflict records are missing")
        cluster.run_command("backup", "create", backup_directory)
        cluster.stop_nodes(*EAST_NODES, *WEST_NODES, signal_number=signal.SIGKILL)
        cluster.wipe_disks(*EAST_NODES, *WEST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_until(
            lambda: cluster.run_command("site", "serve-empty", "east", "--yes", check=False)[0] == 0, 60, "serve-empty"
        )
        log(cluster.run_command("backup", "restore", backup_directory, "--yes")[1])
        cluster.start_nodes(*WEST_NODES)
        cluster.run_command("verify")
        wait_until(
            lambda: all(cluster.read_cluster_version(name) >= 3 for name in EAST_NODES + WEST_NODES), 60, "version 3"
        )
        if not arguments.control:
            cluster.run_command("backup", "create", backup_directory, "--full")
            log(cluster.run_command("backup", "list", backup_directory)[1])
        log(cluster.run_command("backup", "restore", backup_directory, "--conflicts-only", "--yes")[1])
        log(json.dumps(cluster.fetch_json("east-1", "GET", "/v1/conflicts?limit=1")["notes"]))
        record_count = len(cluster.list_conflicts("east-1"))
        log(f"record_count={record_count}, expected={RECORD_COUNT}")
        return record_count != RECORD_COUNT


if __name__ == "__main__":
    run_scenario(detect_bug)
