"""East is restored from a copy while another program has filled west's disks. Checks that east serves reads again.

West already holds every document, so the merge stores none there. --control leaves west's disks free.
Needs root for the tmpfs mounts.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from recovery_cluster import (
    EAST_NODES,
    WEST_NODES,
    Cluster,
    log,
    require,
    run_scenario,
    wait_until,
)

SHARD_COUNT = 4
VOLUME_BYTES = 5 << 30
REMAINING_BYTES = 4 << 20
DOCUMENT_COUNT = 100
DOCUMENT_BYTES = 3 << 20
MERGE_TIMEOUT_S = 75


def get_mount_point(cluster: Cluster, name: str) -> Path:
    return cluster.root / f"{name}.mount"


def fill_volume(mount_point: Path) -> None:
    require(mount_point.is_mount(), f"not a mount point: mount_point={mount_point}")
    with (mount_point / "filler").open("ab") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(mount_point).free - REMAINING_BYTES)


def put_large_document(cluster: Cluster, key: str) -> None:
    body = os.urandom(DOCUMENT_BYTES)
    headers = {"Content-Type": "application/octet-stream"}
    wait_until(lambda: cluster.send_request("east-1", "PUT", f"/v1/documents/{key}", body, headers)[0] == 200, 30, key)


def poll_documents(cluster: Cluster, keys: list[str]) -> bool:
    """Returns whether east serves all keys within MERGE_TIMEOUT_S."""
    deadline = time.monotonic() + MERGE_TIMEOUT_S
    while keys and time.monotonic() < deadline:
        time.sleep(5)
        keys = [key for key in keys if cluster.get_document("east-1", key) != {}]
        free_mib = [shutil.disk_usage(get_mount_point(cluster, name)).free >> 20 for name in WEST_NODES]
        log(f"unreadable_count={len(keys)}, west_free_mib={free_mib}")
    return not keys


def detect_stalled_merge(cluster: Cluster, is_control: bool) -> bool:
    cluster.wait_until_healthy()
    for index in range(DOCUMENT_COUNT):
        put_large_document(cluster, f"scan-{index}")
    cluster.run_command("verify")
    time.sleep(3)
    cluster.stop_nodes(*EAST_NODES)
    cluster.copy_disks(*EAST_NODES)
    cluster.start_nodes(*EAST_NODES)
    cluster.wait_until_healthy()
    missing_keys = [f"pallet-{index}" for index in range(64)]
    for key in missing_keys:
        cluster.put_document("east-1", key, {})
    cluster.run_command("verify")
    cluster.stop_nodes(*EAST_NODES, signal_number=signal.SIGKILL)
    mount_points = [get_mount_point(cluster, name) for name in WEST_NODES]
    if not is_control:
        for mount_point in mount_points:
            fill_volume(mount_point)
    cluster.restore_disks(*EAST_NODES)
    cluster.start_nodes(*EAST_NODES)
    if poll_documents(cluster, missing_keys):
        return False
    require(not is_control, "the merge stalled without the trigger")
    log("freeing west's disks")
    for mount_point in mount_points:
        (mount_point / "filler").unlink()
    require(poll_documents(cluster, missing_keys), "the merge did not resume after space was freed")
    return True


def check_merge(arguments: argparse.Namespace) -> bool:
    cluster = Cluster(arguments.launcher, arguments.base_port, heap=f"{SHARD_COUNT * 512}MiB")
    cluster.up_arguments[cluster.up_arguments.index("--shards=1")] = f"--shards={SHARD_COUNT}"
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, cluster.root, ignore_errors=True)
        for name in WEST_NODES:
            mount_point = get_mount_point(cluster, name)
            mount_point.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_BYTES}", "tmpfs", mount_point], check=True)
            stack.callback(subprocess.run, ["umount", str(mount_point)], check=False)
            (mount_point / "data").mkdir()
            (cluster.directory / name).mkdir(parents=True)
            cluster.get_data_directory(name).symlink_to(mount_point / "data")
        return detect_stalled_merge(stack.enter_context(cluster), arguments.control)


if __name__ == "__main__":
    run_scenario(check_merge)
