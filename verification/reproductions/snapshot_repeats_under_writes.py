"""Checks that the leader's log outlasts a snapshot's transfer and install, although it grows far beyond wal_size.

The bug of release 0.3.0 shows if a third snapshot is installed. --control writes nothing meanwhile.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import Cluster, log, require, run_scenario, wait_until

BODY_BYTES = 256 << 10
DOCUMENT_COUNT = 1000
WRITES_PER_SECOND = 36
DURATION_S = 130


def check_catch_up(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=1, heap="1GiB", wal_size="32MiB") as cluster:

        def put_document(index: int) -> bool:
            headers = {"Content-Type": "application/octet-stream"}
            path = f"/v1/documents/pallet-{index % DOCUMENT_COUNT}"
            return 200 <= cluster.send_request("east-1", "PUT", path, os.urandom(BODY_BYTES), headers)[0] < 300

        def load_document(index: int) -> None:
            wait_until(lambda: put_document(index), 60, f"write of document {index}")

        cluster.wait_until_healthy()
        cluster.stop_nodes("east-3")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(load_document, range(DOCUMENT_COUNT)))
            executor.submit(cluster.start_nodes, "east-3")
            start_time = time.monotonic()
            write_count = snapshot_count = 0
            was_installing = False
            while (elapsed_s := time.monotonic() - start_time) < DURATION_S:
                while not arguments.control and write_count < elapsed_s * WRITES_PER_SECOND:
                    executor.submit(put_document, write_count)
                    write_count += 1
                time.sleep(0.1)
                is_installing = any(cluster.get_data_directory("east-3").rglob("0.snapshot"))
                if is_installing != was_installing:
                    snapshot_count += is_installing
                    log(f"snapshot_count={snapshot_count}, is_installing={is_installing}")
                was_installing = is_installing
        require(snapshot_count > 0, "east-3 received no snapshot")
        return snapshot_count > 2


if __name__ == "__main__":
    run_scenario(check_catch_up)
