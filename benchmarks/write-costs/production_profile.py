"""The production profile on one machine: disk bytes once cleaning is steady, and reads of cold data."""

import shutil
import subprocess
import sys
from argparse import Namespace
from collections import Counter
from collections.abc import Iterator
from mmap import PAGESIZE
from pathlib import Path
from typing import Any

from cluster_file import read_cluster
from cluster_roles import Workers
from cold_data import evict_segments
from cost_report import BACKGROUND_THREAD_PATTERN, format_number
from load_client import age_documents, wait_until_serving
from local_steps import Step, find_pids, run_step
from write_costs import PRODUCTION_KEY_COUNT

# A node's share of 300,000 writes/s per site on 48 nodes. A lower rate pads more commits, and so writes more.
PRODUCTION_RATE = 37_500
REPLICA_COUNT = 3
COLD_RATE = 8_000
COLD_SECONDS = 15
# Over six copies of the documents, at twice their live size and with their index.
DISK_BYTES_PER_KEY = 12_000
DISK_BYTES_PER_NODE = 1 << 30
DEFAULT_WAL_MIB, MIN_WAL_MIB = 1024, 128


def check_free_space(options: Namespace, directory: Path) -> None:
    required_bytes = options.keys * DISK_BYTES_PER_KEY + 2 * options.nodes_per_site * DISK_BYTES_PER_NODE
    free_bytes = shutil.disk_usage(directory).free
    if free_bytes < required_bytes:
        raise SystemExit(
            f"the disk is too small for --keys: keys={options.keys}, "
            f"required_gb={required_bytes / 1e9:.0f}, free_gb={free_bytes / 1e9:.0f}"
        )


def list_up_options(options: Namespace) -> list[str]:
    """Scales the log with the documents, because the cleaner skips what the log retains."""
    wal_mib = min(DEFAULT_WAL_MIB, max(MIN_WAL_MIB, DEFAULT_WAL_MIB * options.keys // PRODUCTION_KEY_COUNT))
    return ["--tls", f"--set=wal_size={wal_mib}MiB"]


def restart_nodes(options: Namespace, directory: Path) -> None:
    names = [node.name for node in read_cluster(directory).nodes]
    for action in ("kill", "start"):
        processes = [
            subprocess.Popen([options.launcher, "node", action, name, f"--directory={directory}"], stdout=sys.stderr)
            for name in names
        ]
        if sum(abs(process.wait()) for process in processes):
            raise SystemExit(f"a node command failed: action={action}")
    wait_until_serving(options.launcher, directory)


def run_cold_step(options: Namespace, directory: Path, name: str, mix: str, warmup_seconds: int) -> dict[str, Any]:
    with Workers() as evictors:
        for pid in find_pids(directory).values():
            evictors.start_worker(evict_segments, pid)
        step = Step(name, COLD_RATE, mix, warmup_seconds, COLD_SECONDS, ["--skip-verify"])
        return run_step(options, directory, step, on_measured=evictors.close)


def select_counters(counters: dict[str, int], counter_name: str) -> Counter[str]:
    prefix = f"{counter_name} "
    return Counter({name.removeprefix(prefix): value for name, value in counters.items() if name.startswith(prefix)})


def format_shares(values: Counter[str], divisor: float) -> str:
    return " ".join(
        f"{name}={format_number(value / divisor)}"
        for name, value in values.most_common()
        if value > values.total() / 1000
    )


def format_space(levels: dict[str, int]) -> str:
    sizes = select_counters(levels, "directory_bytes")
    live_bytes = levels.get("engine_live_bytes")
    if not live_bytes:
        return f"bytes per copy of a document: {format_shares(sizes, levels['documents'] * REPLICA_COUNT)}"
    return (
        f"space_ratio={(sizes['segments'] + sizes['wal']) / live_bytes:.2f}; bytes per copy of a document: "
        f"{format_shares(sizes + Counter(live=live_bytes), levels['documents'] * REPLICA_COUNT)}"
    )


def format_disk_bytes(result: dict[str, Any]) -> list[str]:
    write_count = result["bench"]["load"]["total"]["acknowledged_count"]
    background_bytes = select_counters(result["increases"], "background_bytes")
    return [
        f"  bytes per write, by thread: {format_shares(select_counters(result['increases'], 'written_bytes'), write_count)}",
        f"  bytes per write, all programs on the device: {result['increases']['device_bytes'] / write_count:.0f}",
        f"  bytes per write that the scheduler read, wrote or freed: {format_shares(background_bytes, write_count)}",
        f"  at the start: {format_space(result['first_levels'])}",
        f"  at the end: {format_space(result['last_levels'])}",
    ]


def format_reads(result: dict[str, Any], unit: str, count: int) -> list[str]:
    read_bytes = select_counters(result["increases"], "read_bytes")
    foreground_bytes = sum(value for name, value in read_bytes.items() if not BACKGROUND_THREAD_PATTERN.match(name))
    return [
        f"  foreground pages per {unit}: {foreground_bytes / PAGESIZE / count:.4f}",
        f"  page faults that made a shard wait: {result['increases']['major_faults shard']}",
        f"  all pages, by thread: {format_shares(read_bytes, PAGESIZE * count)}",
    ]


def run_production(options: Namespace, directory: Path) -> Iterator[tuple[dict[str, Any], list[str]]]:
    """Yields each step's result, and the lines that describe its disk use."""
    age_documents(options, directory, f"--zipf={options.zipf}", f"--history-directory={directory}")
    for index, rate in enumerate(options.steps):
        step = Step(f"{index + 1}-{rate}", rate, options.mix, options.warmup, options.duration, ["--skip-verify"])
        steady = run_step(options, directory, step)
        yield steady, format_disk_bytes(steady)
    gets = run_cold_step(options, directory, "cold-gets", "read", warmup_seconds=4)
    yield gets, format_reads(gets, "cold get", gets["bench"]["load"]["total"]["read_latency"]["count"])
    restart_nodes(options, directory)
    puts = run_cold_step(options, directory, "cold-puts-after-restart", "import", warmup_seconds=0)
    yield puts, format_reads(puts, "cold put after a restart", puts["bench"]["load"]["total"]["acknowledged_count"])
