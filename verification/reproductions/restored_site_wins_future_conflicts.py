#!/usr/bin/env python3
"""A site that was once restored keeps winning the conflicts of a future-dated document, with fewer and earlier writes.

--control restarts the site from its current disks.
"""

import argparse
import signal
import time

from recovery_cluster import EAST_NODES, Cluster, log, run_scenario, wait_until
from version_reissued_after_replay import KEY, set_clock_offset, wait_for_body

HANDOVER_TIME_S = 8


def find_conflict_winner(cluster: Cluster) -> str:
    """Writes once at east and then twice at west while the link is cut, and returns the surviving body."""
    cluster.run_command("link", "cut")
    for name, body in (("east-1", "east"), ("west-1", "intermediate"), ("west-1", "west")):
        log(name, cluster.put_document(name, KEY, body)["version"])
    cluster.run_command("link", "heal")
    wait_until(lambda: cluster.run_command("verify", check=False)[0] == 0, 60, "identical sites")
    winner = str(cluster.get_document("east-1", KEY))
    cluster.put_document("west-1", KEY, "base")
    wait_for_body(cluster, "east-1", "base")
    return winner


def detect_repeated_wins(arguments: argparse.Namespace) -> bool:
    with Cluster(arguments.launcher, arguments.base_port, partition_count=1) as cluster:
        cluster.wait_until_healthy()
        set_clock_offset(cluster, 3_600_000)
        cluster.put_document("west-1", KEY, "initial")
        set_clock_offset(cluster, 0)
        wait_for_body(cluster, "east-1", "initial")
        cluster.stop_nodes(*EAST_NODES)
        cluster.copy_disks(*EAST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "initial")
        cluster.put_document("east-1", KEY, "forgotten")
        wait_for_body(cluster, "west-1", "forgotten")

        cluster.stop_nodes(*EAST_NODES)
        if not arguments.control:
            cluster.restore_disks(*EAST_NODES)
        cluster.start_nodes(*EAST_NODES)
        wait_for_body(cluster, "east-1", "forgotten")
        log("winner of the first conflict, whose write at east skips a gap:", find_conflict_winner(cluster))

        winners = [find_conflict_winner(cluster) for _ in range(2)]
        for name in EAST_NODES:
            cluster.stop_nodes(name, signal_number=signal.SIGKILL)
            time.sleep(HANDOVER_TIME_S)
            cluster.start_nodes(name)
            time.sleep(HANDOVER_TIME_S)
            winners.append(find_conflict_winner(cluster))
        log(f"winners={winners}")
        return "east" in winners


if __name__ == "__main__":
    run_scenario(detect_repeated_wins)
