"""A site loses its conflict records and purges newer ones. Checks that REQUIRES lists the backup of the lost ones.

--control omits the purge.
"""

import argparse
import json
import signal
import time
from datetime import UTC, datetime

from recovery_cluster import EAST_NODES, Cluster, log, require, run_scenario, wait_until

KEY_COUNT = 32


def create_conflicts(cluster: Cluster, key_prefix: str) -> None:
    """East's write to each key loses."""
    cluster.wait_until_healthy()
    cluster.run_command("link", "cut")
    for name in ("east-1", "west-1"):
        for index in range(KEY_COUNT):
            cluster.put_document(name, f"{key_prefix}-{index}", name)
        time.sleep(1)
    cluster.run_command("link", "heal")
    cluster.wait_until_healthy()
    wait_until(lambda: count_records(cluster, key_prefix) == KEY_COUNT, 60, "conflict records")


def count_records(cluster: Cluster, key_prefix: str) -> int:
    return sum(record["key"].startswith(key_prefix) for record in cluster.list_conflicts("east-1"))


def detect_omitted_backup(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        create_conflicts(cluster, "lost")
        sites = {record["lost_at"] for record in cluster.list_conflicts("east-1")}
        require(len(sites) == 1, f"both sites hold records: sites={sites}")
        cluster.run_command("backup", "create", "backups")
        site_nodes = [name.replace("east", next(iter(sites))) for name in EAST_NODES]
        cluster.stop_nodes(*site_nodes, signal_number=signal.SIGKILL)
        cluster.wipe_disks(*site_nodes)
        cluster.start_nodes(*site_nodes)
        create_conflicts(cluster, "new")
        require(count_records(cluster, "lost") == 0, "the records were not lost")
        if not arguments.control:
            cluster.run_command("conflicts", "purge", "--yes", "--until", datetime.now(UTC).isoformat())
        cluster.run_command("backup", "create", "--full", "backups")
        _, output = cluster.run_command("backup", "list", "--json", "backups")
        log(output)
        return 1 not in json.loads(output)["backups"][-1]["required_ids"]


if __name__ == "__main__":
    run_scenario(detect_omitted_backup)
