"""One flipped bit in a pending salvage file keeps all its writes from being reinserted.

With --control the file stays intact.
"""

import argparse
import random
import signal
import time

from recovery_cluster import Cluster, log, run_scenario, wait_until
from removal_of_node_with_salvage import (
    has_pending_files,
    recover_on_third_node,
    stop_third_node,
)

WRITE_COUNT = 200
MAX_DAMAGED_WRITE_COUNT = 3


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        stop_third_node(cluster)
        cluster.run_command("link", "cut")
        bodies = {f"key-{index}": random.randbytes(20_000).hex() for index in range(WRITE_COUNT)}
        for key, body in bodies.items():
            cluster.put_document("west-1", key, body)
        time.sleep(2)
        cluster.stop_nodes("west-1", "west-2", signal_number=signal.SIGKILL)
        recover_on_third_node(cluster)
        cluster.start_nodes("west-1")
        wait_until(lambda: has_pending_files(cluster), 60, "salvage")
        time.sleep(10)
        pending_files = cluster.get_data_directory("west-1").glob("salvage/*.pending")
        largest_file = max(pending_files, key=lambda path: path.stat().st_size)
        if not arguments.control:
            content = bytearray(largest_file.read_bytes())
            content[1000] ^= 1
            largest_file.write_bytes(content)
        cluster.run_command("link", "heal")
        time.sleep(30)
        missing_count = sum(cluster.get_document("east-1", key) != body for key, body in bodies.items())
        log(f"missing_count={missing_count}, is_file_kept={largest_file.exists()}")
        log("conflict_count:", len(cluster.list_conflicts("east-1")))
        return missing_count > MAX_DAMAGED_WRITE_COUNT or largest_file.exists() == arguments.control


if __name__ == "__main__":
    run_scenario(detect_bug)
