"""A forced recovery commits a former leader's uncommitted writes. Checks that those which the merge replaces get records.

The disk of east-1 is set aside with the writes, which stands for its isolation. --control omits the later writes.
"""

import argparse
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import EAST_NODES, Cluster, log, require, run_scenario, wait_until

KEYS = [f"pallet-{index}" for index in range(32)]


def append_uncommitted_writes(cluster: Cluster) -> None:
    for name in EAST_NODES[1:]:
        process_id = cluster.find_process_id(name)
        assert process_id is not None
        os.kill(process_id, signal.SIGSTOP)
    with ThreadPoolExecutor(len(KEYS)) as executor:
        for key in KEYS:
            executor.submit(cluster.send_request, "east-1", "PUT", f"/v1/documents/{key}", b'"uncommitted"', None, 1)
    cluster.stop_nodes(*EAST_NODES, signal_number=signal.SIGKILL)


def put_documents(cluster: Cluster, value: str) -> None:
    cluster.wait_until_healthy()
    for key in KEYS:
        cluster.put_document("east-1", key, value)
    cluster.run_command("verify")


def detect_missing_records(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        put_documents(cluster, "first")
        time.sleep(2)
        append_uncommitted_writes(cluster)
        cluster.copy_disks("east-1")
        cluster.wipe_disks("east-1")
        cluster.start_nodes(*EAST_NODES)
        if not arguments.control:
            put_documents(cluster, "acknowledged")
        cluster.stop_nodes(*EAST_NODES, signal_number=signal.SIGKILL)

        cluster.run_command("link", "cut")
        cluster.restore_disks("east-1")
        cluster.start_nodes("east-1")
        time.sleep(3)
        cluster.run_command("cluster", "recover", "--yes", "--single-copy")
        wait_until(lambda: all(isinstance(cluster.get_document("east-1", key), str) for key in KEYS), 60, "reads")
        read_keys = {key for key in KEYS if cluster.get_document("east-1", key) == "uncommitted"}
        require(read_keys, "the recovery committed no write")
        cluster.run_command("link", "heal")
        time.sleep(20)

        replaced_keys = {key for key in read_keys if cluster.get_document("east-1", key) != "uncommitted"}
        require(arguments.control or replaced_keys == read_keys, "the merge did not end")
        recorded_keys = [record["key"] for record in cluster.list_conflicts("east-1")]
        log(f"read_count={len(read_keys)}, replaced_count={len(replaced_keys)}, record_count={len(recorded_keys)}")
        return sorted(recorded_keys) != sorted(replaced_keys)


if __name__ == "__main__":
    run_scenario(detect_missing_records)
