"""Moves 2 GiB of documents of 1 MiB and 20 MiB in 1,024 partitions through nodes with one shard and 512 MiB of heap.

The steps are a link heal, a catch-up, a wiped node, add-node, a backup, a site rebuild and a wiped site, each while
clients write. The bug shows if a node exits, a step does not finish or a document differs. It needs 40 GB of disk.
--control stores 40 MiB.
"""

import argparse
import hashlib
import itertools
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from recovery_cluster import Cluster, HarnessError, log, run_scenario, wait_until

EAST_NODES = ("east-1", "east-2", "east-3")
WEST_NODES = ("west-1", "west-2", "west-3")
STEP_TIMEOUT_S = 600


class Workload:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.digests: dict[str, bytes] = {}
        self.stop_event = threading.Event()

    def store_document(self, key: str, size_bytes: int) -> None:
        body = random.Random(key).randbytes(size_bytes)
        wait_until(
            lambda: self.cluster.send_request("east-1", "PUT", f"/v1/documents/{key}", body)[0] in (200, 201),
            STEP_TIMEOUT_S,
            f"write of {key}",
        )
        self.digests[key] = hashlib.sha256(body).digest()

    def store_large_documents(self, prefix: str, total_mib: int) -> None:
        sizes = [1 << 20] * (total_mib // 2) + [20 << 20] * (total_mib // 40)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(self.store_document, (f"{prefix}-{index}" for index in range(len(sizes))), sizes))

    def write_until_stopped(self) -> None:
        for index in itertools.count():
            if self.stop_event.wait(0.05):
                return
            self.store_document(f"small-{index}", 1 << 20 if index % 100 == 0 else 200)

    def has_document(self, node: str, key: str) -> bool:
        status, body = self.cluster.send_request(node, "GET", f"/v1/documents/{key}")
        return status == 200 and hashlib.sha256(body).digest() == self.digests[key]


def finish_step(cluster: Cluster, step: str) -> None:
    """Waits until no alert remains, and raises HarnessError if a node has exited."""

    def is_finished() -> bool:
        dead_nodes = [name for name in EAST_NODES + WEST_NODES if not cluster.find_process_id(name)]
        if dead_nodes:
            raise HarnessError(f"nodes exited: step={step}, nodes={dead_nodes}")
        return not cluster.list_alerts("east-1") and cluster.run_command("verify", "--live", check=False)[0] == 0

    wait_until(is_finished, STEP_TIMEOUT_S, step)
    log(f"finished: step={step}")


def run_steps(cluster: Cluster, workload: Workload, batch_mib: int) -> None:
    cluster.run_command("link", "cut")
    cluster.stop_nodes("west-3", signal_number=signal.SIGKILL)
    workload.store_large_documents("large", batch_mib)
    cluster.run_command("link", "heal")
    for key in list(workload.digests):
        wait_until(partial(workload.has_document, "west-1", key), STEP_TIMEOUT_S, f"{key} at west")
    log("finished: step=link heal")
    cluster.start_nodes("west-3")
    finish_step(cluster, "catch-up")
    cluster.stop_nodes("east-2", signal_number=signal.SIGKILL)
    cluster.wipe_disks("east-2")
    cluster.start_nodes("east-2")
    finish_step(cluster, "wiped node")
    cluster.run_command("backup", "create", cluster.root / "backup")
    shutil.rmtree(cluster.root / "backup")
    finish_step(cluster, "backup")
    cluster.run_command("site", "rebuild", "west", "--yes")
    finish_step(cluster, "site rebuild")
    cluster.stop_nodes(*WEST_NODES, signal_number=signal.SIGKILL)
    cluster.wipe_disks(*WEST_NODES)
    cluster.start_nodes(*WEST_NODES)
    time.sleep(5)
    finish_step(cluster, "wiped site")
    cluster.run_command("cluster", "add-node", "east-4")
    finish_step(cluster, "add-node")


def check_transfers(arguments: argparse.Namespace) -> bool:
    with (
        Cluster(arguments.launcher, arguments.base_port, 1024, "512MiB", wal_size="", wal_segment_size="") as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        cluster.wait_until_healthy()
        workload = Workload(cluster)
        writer = executor.submit(workload.write_until_stopped)
        try:
            run_steps(cluster, workload, 40 if arguments.control else 2048)
        except HarnessError as error:
            log(error, cluster.list_alerts("east-1"))
            return True
        finally:
            workload.stop_event.set()
        writer.result()
        exit_status, output = cluster.run_command("verify", check=False)
        wrong_keys = [
            key for key in workload.digests for node in ("east-1", "west-1") if not workload.has_document(node, key)
        ]
        log(f"document_count={len(workload.digests)}, wrong_keys={wrong_keys[:10]}, verify={output[-200:]}")
        return bool(exit_status or wrong_keys)


if __name__ == "__main__":
    run_scenario(check_transfers)
