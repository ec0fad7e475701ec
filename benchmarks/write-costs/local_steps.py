"""Applies one load to a cluster that `twinsite up` has started, and samples its nodes from outside."""

import json
import os
import re
import subprocess
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster_file import Cluster, Node, fetch_metrics, read_cluster
from load_client import create_bench_command, sum_metric
from node_sampler import (
    fetch_allocated_bytes,
    measure_directory_bytes,
    read_fields,
    read_sent_packets,
    read_thread,
    run_attach_command,
    sleep_until,
)

SATURATION_RATE = "max"
COUNTER_PATTERN = re.compile(r"^twinsite_(\w+_(?:total|count))\{.*\} (\S+)$", re.MULTILINE)
BACKGROUND_BYTES_PATTERN = re.compile(r'^twinsite_disk_background_bytes_total\{class="(\w+)".* (\S+)$', re.MULTILINE)
GAUGE_NAMES = ("documents", "engine_live_bytes")
DATA_DIRECTORIES = ("wal", "engine/segments", "engine/index", "engine/changes", "engine/rocksdb")
SECTOR_BYTES = 512


@dataclass(frozen=True)
class Step:
    name: str
    rate: int | str
    mix: str
    warmup_seconds: int
    duration_seconds: int
    bench_options: list[str] = field(default_factory=list)


def parse_rate(text: str) -> int | str:
    return text if re.fullmatch(rf"{SATURATION_RATE}(:[1-9]\d*)?", text) else int(text)


def format_load_option(rate: int | str, default_concurrency: int) -> str:
    if isinstance(rate, int):
        return f"--rate={rate // 2}"
    return f"--concurrency={rate.partition(':')[2] or default_concurrency}"


def find_pids(directory: Path) -> dict[Node, int]:
    nodes = read_cluster(directory).nodes
    return {node: json.loads((directory / "run" / f"{node.name}.json").read_text())["pid"] for node in nodes}


def read_device_bytes(directory: Path) -> int:
    """Returns what all programs have written to the device of `directory`; 0 if the file system has none."""
    device = directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(statistics.read_text().split()[6]) * SECTOR_BYTES if statistics.exists() else 0


def measure_levels(directory: Path) -> Counter[str]:
    """Returns the nodes' sums of the values that are not cumulative."""
    cluster = read_cluster(directory)
    levels = Counter({name: sum_metric(cluster, name) for name in GAUGE_NAMES})
    for node in cluster.nodes:
        for path in (directory / node.name / "data" / "current" / name for name in DATA_DIRECTORIES):
            levels[f"directory_bytes {path.name}"] += measure_directory_bytes(path)
    return levels


def sample_node(cluster: Cluster, node: Node, pid: int) -> Counter[str]:
    """Returns cumulative counters. A name that ends in `/ID` belongs to a thread or a socket, which may end."""
    process = Path(f"/proc/{pid}")
    sample: Counter[str] = Counter()
    sample["cpu_micros"] = read_thread(process)[1]["cpu_micros"]
    sample["disk_bytes"] = read_fields(process / "io")["write_bytes"]
    for thread_id, allocated_bytes in fetch_allocated_bytes(pid).items():
        sample[f"allocated_bytes/{thread_id}"] = allocated_bytes
    for task in (process / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name, counters = read_thread(task)
            for counter_name in ("cpu_micros", "written_bytes", "read_bytes", "major_faults"):
                sample[f"{counter_name} {name}/{task.name}"] = counters[counter_name]
            sample[f"wake_ups/{task.name}"] = counters["voluntary_switches"]
    peer_filter = f"sport != :{node.kv_port} and sport != :{urlsplit(node.http_url).port}"
    for inode, packet_count in read_sent_packets(pid, peer_filter).items():
        sample[f"peer_packets/{inode}"] = packet_count
    metrics = fetch_metrics(cluster, node)
    for name, value in COUNTER_PATTERN.findall(metrics):
        sample[name] += int(float(value))
    for disk_class, value in BACKGROUND_BYTES_PATTERN.findall(metrics):
        sample[f"background_bytes {disk_class}"] += int(float(value))
    return sample


def sample_cluster(directory: Path, pids: dict[Node, int]) -> Counter[str]:
    cluster = read_cluster(directory)
    device_sample = Counter(device_bytes=read_device_bytes(directory))
    with ThreadPoolExecutor(len(pids)) as executor:
        return sum(executor.map(lambda node: sample_node(cluster, node, pids[node]), pids), device_sample)


def control_profiler(options: Namespace, pids: dict[Node, int], action: str, step_name: str) -> None:
    for node, pid in pids.items() if options.async_profiler else []:
        arguments = f"{action},{options.profiler_options},file={options.output}/{step_name}-{node.name}.collapsed"
        response = run_attach_command(pid, "load", str(options.async_profiler), "true", arguments)
        if "return code: 0" not in response:
            raise SystemExit(f"async-profiler failed: arguments={arguments}, response={response!r}")


def run_step(
    options: Namespace, directory: Path, step: Step, on_measured: Callable[[], None] = lambda: None
) -> dict[str, Any]:
    """`on_measured` runs before `bench` checks the history."""
    pids = find_pids(directory)
    start_time = int(time.time()) + options.start_delay
    command = [
        *create_bench_command(options, directory),
        *("--skip-preload", f"--start-at={datetime.fromtimestamp(start_time, UTC):%FT%TZ}", f"--zipf={options.zipf}"),
        *(f"--warmup={step.warmup_seconds}s", f"--duration={step.duration_seconds}s", f"--mix={step.mix}"),
        format_load_option(step.rate, options.concurrency),
        *(f"--import-delay={options.import_delay}", f"--history-directory={directory}", *step.bench_options),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            with suppress(subprocess.TimeoutExpired):
                exit_code = bench.wait(start_time + step.warmup_seconds - time.time())
                raise SystemExit(f"bench ended during the warm-up: exit_code={exit_code}")
            first_sample = sample_cluster(directory, pids)
            control_profiler(options, pids, "start", step.name)
            first_levels = measure_levels(directory)
            sleep_until(start_time + step.warmup_seconds + step.duration_seconds)
            last_sample = sample_cluster(directory, pids)
            control_profiler(options, pids, "stop", step.name)
            last_levels = measure_levels(directory)
            on_measured()
            report = bench.communicate()[0]
        finally:
            bench.terminate()
    if not report:
        raise SystemExit(f"bench ended without a report: exit_code={bench.returncode}")
    increases: Counter[str] = Counter()
    for counter_name, increase in (last_sample - first_sample).items():
        increases[counter_name.partition("/")[0]] += increase
    result = {
        "step": step.rate,
        "increases": increases,
        "first_levels": first_levels,
        "last_levels": last_levels,
        "bench": json.loads(report),
    }
    if options.output:
        (options.output / f"{step.name}.json").write_text(json.dumps(result))
    return result


def format_result(result: dict[str, Any]) -> str:
    increases, load, check = result["increases"], result["bench"]["load"], result["bench"]["check"]
    total = load["total"]

    def format_cost(label: str, *names: str, decimals: int) -> str:
        return f"{label}={sum(increases[name] for name in names) / max(1, total['acknowledged_count']):.{decimals}f}"

    return " ".join(
        [
            f"step={result['step']} writes_per_second={load['writes_per_second']}",
            format_cost("cpu_us", "cpu_micros", decimals=1),
            format_cost("jit_us", "cpu_micros C1 CompilerThre", "cpu_micros C2 CompilerThre", decimals=1),
            format_cost("imports", "store_imports_total", decimals=2),
            format_cost("allocated_bytes", "allocated_bytes", decimals=0),
            format_cost("disk_bytes", "disk_bytes", decimals=0),
            format_cost("wal_syncs", "wal_sync_seconds_count", decimals=4),
            format_cost("peer_packets", "peer_packets", decimals=3),
            format_cost("wake_ups", "wake_ups", decimals=3),
            "write_p50_ms={p50_millis:.1f} write_p99_ms={p99_millis:.1f}".format(**total["write_latency"]),
            "write_p999_ms={p999_millis:.1f}".format(**total["write_latency"]),
            "lag_p99_ms={p99_millis:.1f}".format(**total["replication_lag"]),
            f"failed_requests={sum(total[f'{kind}_count'] for kind in ('refused', 'indeterminate', 'unsent'))}",
            f"check={json.dumps(check['violation_counts']) if check['violation_counts'] else 'passed'}",
        ]
    )
