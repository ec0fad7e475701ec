"""Measures the costs of a write on one machine. Each step applies one load to the same warm cluster."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster_file import Cluster, Node, read_cluster
from load_client import create_bench_command, fetch_metrics, preload_documents
from node_sampler import (
    fetch_allocated_bytes,
    read_fields,
    read_sent_packets,
    read_thread,
    run_attach_command,
    sleep_until,
)
from write_costs import DEFAULT_LAUNCHER, add_repeated_option, parse_path

# Partition count, own keys per site, Zipf exponent, and the time within which changes to a key share an import.
PROFILES = {"uniform": (64, 500_000, "0", "0s"), "default": (1024, 100_000, "0.99", "1s")}
SATURATION_STEP = "max"
COUNTER_PATTERN = re.compile(r"^twinsite_(\w+_(?:total|count))\{.*\} (\S+)$", re.MULTILINE)


def parse_options() -> Namespace:
    parser = ArgumentParser(prog="profile.sh", description=__doc__, formatter_class=ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "steps",
        nargs="*",
        metavar="STEP",
        default=[SATURATION_STEP],
        type=lambda text: text if text == SATURATION_STEP else int(text),
        help=f"writes per second of both sites together, or `{SATURATION_STEP}` for saturation",
    )
    parser.add_argument("--launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="bin/twinsite of the servers")
    parser.add_argument("--client-launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="runs bench")
    parser.add_argument("--profile", choices=PROFILES, default="uniform", help="partitions, keys and their skew")
    parser.add_argument("--mix", default="standard", help="of `twinsite bench`")
    parser.add_argument("--keys", type=int, help="own keys per site, instead of the profile's")
    parser.add_argument("--partitions", type=int, help="instead of the profile's")
    parser.add_argument("--import-delay", help="of `twinsite bench`, instead of the profile's")
    parser.add_argument("--nodes-per-site", type=int, default=3, help="each uses 5 ports")
    parser.add_argument("--shards", type=int, default=2, help="per node")
    parser.add_argument("--heap", default="2GiB", help="per node")
    parser.add_argument("--concurrency", type=int, default=2048, help="writes in flight per site at saturation")
    parser.add_argument("--threads", type=int, default=4, help="generator threads")
    parser.add_argument("--warmup", type=int, default=25, help="seconds before the first step")
    parser.add_argument("--step-warmup", type=int, default=6, help="seconds before each later step")
    parser.add_argument("--start-delay", type=int, default=8, help="seconds that bench may take to start")
    parser.add_argument("--duration", type=int, default=15, help="measured seconds of each step")
    parser.add_argument("--base-port", type=int, default=12_000, help="of `twinsite up`")
    parser.add_argument("--directory", type=parse_path, help="parent of the temporary data directory")
    parser.add_argument("--node-cpus", default="0-11", help="CPU list; empty for no pinning")
    parser.add_argument("--link-cpus", default="12-13", help="CPU list; empty for no pinning")
    parser.add_argument("--client-cpus", default=f"14-{(os.cpu_count() or 1) - 1}", help="CPU list; likewise")
    parser.add_argument("--output", type=parse_path, help="receives logs, reports, all counters and profiles")
    parser.add_argument("--async-profiler", type=parse_path, metavar="LIBRARY", help="profiles the measured periods")
    parser.add_argument("--profiler-options", default="event=ctimer,interval=2ms", help="such as event=alloc,total")
    add_repeated_option(parser, "--jvm-option", "the nodes' JVMs")
    add_repeated_option(parser, "--up-option", "`twinsite up`")
    add_repeated_option(parser, "--bench-option", "`twinsite bench`")
    parser.set_defaults(client_count=1, client_index=0)
    options = parser.parse_args()
    if options.async_profiler and not options.output:
        parser.error("--async-profiler needs --output")
    partition_count, key_count, options.zipf, import_delay = PROFILES[options.profile]
    options.partitions = options.partitions or partition_count
    options.keys = options.keys or key_count
    options.import_delay = options.import_delay or import_delay
    return options


def start_cluster(options: Namespace, directory: Path) -> None:
    command = [
        *(options.launcher, "up", "--detach", "--json", f"--directory={directory}", f"--heap={options.heap}"),
        *(f"--base-port={options.base_port}", f"--nodes-per-site={options.nodes_per_site}"),
        *(f"--partitions={options.partitions}", f"--shards={options.shards}", *options.up_option),
        *([f"--node-cpus={options.node_cpus}"] if options.node_cpus else []),
        *([f"--link-cpus={options.link_cpus}"] if options.link_cpus else []),
        *(f"--jvm-option={option}" for option in ["-XX:+StartAttachListener", *options.jvm_option]),
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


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
            sample[f"cpu_micros {name}/{task.name}"] = counters["cpu_micros"]
            sample[f"wake_ups/{task.name}"] = counters["voluntary_switches"]
    peer_filter = f"sport != :{node.kv_port} and sport != :{urlsplit(node.http_url).port}"
    for inode, packet_count in read_sent_packets(pid, peer_filter).items():
        sample[f"peer_packets/{inode}"] = packet_count
    for name, value in COUNTER_PATTERN.findall(fetch_metrics(cluster, node)):
        sample[name] += int(float(value))
    return sample


def sample_cluster(cluster: Cluster, pids: dict[Node, int]) -> Counter[str]:
    with ThreadPoolExecutor(len(pids)) as executor:
        return sum(executor.map(lambda node: sample_node(cluster, node, pids[node]), pids), Counter())


def control_profiler(options: Namespace, pids: dict[Node, int], action: str, step_name: str) -> None:
    for node, pid in pids.items() if options.async_profiler else []:
        arguments = f"{action},{options.profiler_options},file={options.output}/{step_name}-{node.name}.collapsed"
        response = run_attach_command(pid, "load", str(options.async_profiler), "true", arguments)
        if "return code: 0" not in response:
            raise SystemExit(f"async-profiler failed: arguments={arguments}, response={response!r}")


def run_step(options: Namespace, directory: Path, step_index: int) -> dict[str, Any]:
    step = options.steps[step_index]
    cluster = read_cluster(directory)
    pids = {node: json.loads((directory / "run" / f"{node.name}.json").read_text())["pid"] for node in cluster.nodes}
    warmup_seconds = options.step_warmup if step_index else options.warmup
    start_time = int(time.time()) + options.start_delay
    command = [
        *create_bench_command(options, directory),
        *("--skip-preload", f"--start-at={datetime.fromtimestamp(start_time, UTC):%FT%TZ}", f"--zipf={options.zipf}"),
        *(f"--warmup={warmup_seconds}s", f"--duration={options.duration}s", f"--mix={options.mix}"),
        f"--concurrency={options.concurrency}" if step == SATURATION_STEP else f"--rate={step // 2}",
        *(f"--import-delay={options.import_delay}", f"--history-directory={directory}"),
    ]
    name = f"{step_index + 1}-{step}"
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            with suppress(subprocess.TimeoutExpired):
                exit_code = bench.wait(start_time + warmup_seconds - time.time())
                raise SystemExit(f"bench ended during the warm-up: exit_code={exit_code}")
            first_sample = sample_cluster(cluster, pids)
            control_profiler(options, pids, "start", name)
            sleep_until(start_time + warmup_seconds + options.duration)
            last_sample = sample_cluster(cluster, pids)
            control_profiler(options, pids, "stop", name)
            report = bench.communicate()[0]
        finally:
            bench.terminate()
    if not report:
        raise SystemExit(f"bench ended without a report: exit_code={bench.returncode}")
    increases: Counter[str] = Counter()
    for counter_name, increase in (last_sample - first_sample).items():
        increases[counter_name.partition("/")[0]] += increase
    result = {"step": step, "increases": increases, "bench": json.loads(report)}
    if options.output:
        (options.output / f"{name}.json").write_text(json.dumps(result))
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


def run_profile(options: Namespace) -> bool:
    # A cache that exists for only one of two compared builds would shorten only its warm-up.
    os.environ["TWINSITE_AOT_CACHE"] = "off"
    subprocess.run([options.client_launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds a checkout.
    results = []
    with ExitStack() as cleanup:
        if options.directory:
            options.directory.mkdir(parents=True, exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix="twinsite-profile-", dir=options.directory))
        cleanup.callback(shutil.rmtree, directory)
        if options.output:
            options.output.mkdir(parents=True, exist_ok=True)
            (directory / "logs").mkdir()
            cleanup.callback(shutil.copytree, directory / "logs", options.output / "logs", dirs_exist_ok=True)
        cleanup.callback(subprocess.run, [options.launcher, "down", f"--directory={directory}"], stdout=sys.stderr)
        start_cluster(options, directory)
        os.environ["TWINSITE_SKIP_BUILD"] = "1"
        if options.client_cpus:
            command = ["taskset", "--cpu-list", "--pid", options.client_cpus, str(os.getpid())]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        preload_documents(options, directory)
        for step_index in range(len(options.steps)):
            results.append(run_step(options, directory, step_index))
            print(*results[-1]["bench"]["check"]["violations"], format_result(results[-1]), sep="\n", file=sys.stderr)
    print("Costs are per acknowledged write, over all nodes:", *map(format_result, results), sep="\n")
    return not any(result["bench"]["check"]["violation_counts"] for result in results)


if __name__ == "__main__":
    # An exception runs the clean-up, which stops the child processes.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    sys.exit(0 if run_profile(parse_options()) else 1)
