"""Salvage logs no record for a write that waited behind a lock while a later write was shipped, and then lost.

With --control no write is shipped meanwhile.
"""

import argparse
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import Cluster, log, require, run_scenario, wait_until
from removal_of_node_with_salvage import (
    has_pending_files,
    recover_on_third_node,
    stop_third_node,
)


def detect_bug(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port) as cluster:
        cluster.put_document("west-1", "pallet", "initial")
        stop_third_node(cluster)
        cluster.fetch_json("west-1", "POST", "/v1/documents/pallet/lock?ttl=15s")
        with ThreadPoolExecutor(2) as executor:
            writes = []
            for body in ("first", "second"):
                writes.append(executor.submit(cluster.put_document, "west-1", "pallet", body))
                time.sleep(0.5)
            for index in range(0 if arguments.control else 100):
                cluster.put_document("west-1", f"shipped-{index}", index)
            time.sleep(1)
            cluster.run_command("link", "cut")
            require(not any(write.done() for write in writes), "the lock expired before the link was cut")
        log("acknowledged:", [write.result() for write in writes])
        cluster.put_document("east-1", "pallet", "winner")
        cluster.stop_nodes("west-1", "west-2", signal_number=signal.SIGKILL)
        recover_on_third_node(cluster)
        cluster.run_command("link", "heal")
        wait_until(lambda: cluster.get_document("west-3", "pallet") == "winner", 60, "merge")
        cluster.put_document("west-3", "pallet", "later")
        cluster.start_nodes("west-1")
        salvage_directory = cluster.get_data_directory("west-1") / "salvage"
        wait_until(lambda: any(salvage_directory.glob("*.ndjson.gz")), 60, "salvage")
        time.sleep(10)
        wait_until(lambda: not has_pending_files(cluster), 60, "reinsertion")
        records = [record for record in cluster.list_conflicts("west-3") if record["key"] == "pallet"]
        log("losers:", [record["loser"] for record in records])
        return len(records) != len(writes)


if __name__ == "__main__":
    run_scenario(detect_bug)
