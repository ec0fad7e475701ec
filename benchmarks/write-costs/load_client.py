"""Runs `twinsite bench` and, during its measured period, the latency floor's probe."""

import json
import re
import subprocess
import sys
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from cluster_file import Cluster, fetch_metrics, read_cluster
from latency_floor import measure_floor
from node_sampler import get_next_sample_time

BENCH_START_SECONDS = 8
SERVING_TIMEOUT_SECONDS = 300
# With uniform keys, cleaning starts after one write per document, and its output still grows after three.
AGING_WRITES_PER_DOCUMENT = 4
AGING_CONCURRENCY = 2048
FIRST_AGING_SECONDS = 15
# Bounds the size of the history that bench records.
MAX_AGING_SECONDS = 120
ZIPF_EXPONENTS = {"uniform": "0", "zipf": "0.99"}
CHECK_START_LINE = "Waiting for the sites to converge."
HISTOGRAM_PATTERN = re.compile(r"^twinsite_(\w+)_seconds_(bucket|sum)\{(.*)\} (\S+)$", re.MULTILINE)
LABEL_PATTERN = re.compile(r'(\w+)="([^"]*)"')


def is_serving(status_json: str) -> bool:
    return bool(status_json) and all(
        site["serving_partition_count"] == site["partition_count"]
        and all(node["reachable"] and node["recovering_replica_count"] == 0 for node in site["nodes"])
        for site in json.loads(status_json)["sites"]
    )


def wait_until_serving(launcher: Path, cluster_directory: Path) -> None:
    command = [str(launcher), "status", "--json", f"--directory={cluster_directory}"]
    deadline = time.monotonic() + SERVING_TIMEOUT_SECONDS
    while not is_serving((status := subprocess.run(command, capture_output=True, text=True, check=False)).stdout):
        if time.monotonic() > deadline:
            raise SystemExit(f"{status.stderr}the cluster does not serve: timeout_seconds={SERVING_TIMEOUT_SECONDS}")
        time.sleep(1)


def create_bench_command(options: Namespace, cluster_directory: Path) -> list[str]:
    return [
        *(str(options.client_launcher or options.launcher), "bench", "--json", "--ignore-service-level"),
        *(
            f"--directory={cluster_directory}",
            f"--keys={options.keys}",
            "--key-prefix=w",
            f"--threads={options.threads}",
        ),
        *(f"--client-count={options.client_count}", f"--client-index={options.client_index}"),
        *options.bench_option,
    ]


def run_unchecked_bench(options: Namespace, cluster_directory: Path, *arguments: str) -> None:
    """Ends `bench` where it would start to read every document back."""
    command = [*create_bench_command(options, cluster_directory), "--warmup=0s", *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as bench:
        try:
            for line in bench.stderr or []:
                if line.startswith(CHECK_START_LINE):
                    return
                print(line, end="", file=sys.stderr)
        finally:
            bench.terminate()
    raise SystemExit(f"bench failed: arguments={arguments}, exit_code={bench.returncode}")


def preload_documents(options: Namespace, cluster_directory: Path) -> None:
    run_unchecked_bench(options, cluster_directory, "--rate=10", "--duration=1s", "--no-importers")


def age_documents(options: Namespace, cluster_directory: Path, *arguments: str) -> None:
    """Writes at saturation until cleaning is steady. Each run's duration follows from the previous one's rate."""
    if not options.aging:
        return
    cluster = read_cluster(cluster_directory)
    write_count = sum_metric(cluster, "store_local_writes_total")
    end_write_count = write_count + options.aging * sum_metric(cluster, "documents") / 2
    duration_seconds = FIRST_AGING_SECONDS
    while write_count < end_write_count:
        run_unchecked_bench(
            options,
            cluster_directory,
            *("--skip-preload", "--import-delay=0s", f"--concurrency={AGING_CONCURRENCY}"),
            *(f"--duration={duration_seconds}s", *arguments),
        )
        previous_write_count, write_count = write_count, sum_metric(cluster, "store_local_writes_total")
        rate = max(1, (write_count - previous_write_count) // duration_seconds)
        remaining_count = max(0, round(end_write_count - write_count))
        print(f"Aging: writes_per_second={rate}, remaining_write_count={remaining_count}", file=sys.stderr)
        duration_seconds = min(MAX_AGING_SECONDS, FIRST_AGING_SECONDS // 2 + remaining_count // rate)


def sum_metric(cluster: Cluster, name: str) -> int:
    """Returns the sum over all nodes; 0 if the release lacks the metric."""
    pattern = re.compile(rf"^twinsite_{name}\{{.*\}} (\d\S*)$", re.MULTILINE)
    return sum(int(float(value)) for node in cluster.nodes for value in pattern.findall(fetch_metrics(cluster, node)))


def scrape_histograms(cluster: Cluster) -> Counter[str]:
    """Returns all nodes' sums by `HISTOGRAM UPPER_BOUND` and `HISTOGRAM sum`. Releases before 0.2.0 have none."""
    totals: Counter[str] = Counter()
    with ThreadPoolExecutor() as executor:
        for name, suffix, labels, value in HISTOGRAM_PATTERN.findall(
            "".join(executor.map(partial(fetch_metrics, cluster), cluster.nodes))
        ):
            bound = dict(LABEL_PATTERN.findall(labels)).get("le", suffix)
            totals[f"{name} {bound}"] += round(float(value) * (1e6 if suffix == "sum" else 1))
    return totals


def run_load(
    options: Namespace, cluster_directory: Path, output_directory: Path, on_measured: Callable[[], None]
) -> None:
    """Writes this client's files to `output_directory`. `on_measured` runs before `bench` checks the history."""
    cluster = read_cluster(cluster_directory)
    start_time = get_next_sample_time((options.start_at or time.time() + BENCH_START_SECONDS) + options.warmup)
    end_time = start_time + options.duration
    warmup_start = datetime.fromtimestamp(start_time - options.warmup, UTC)
    command = [
        *create_bench_command(options, cluster_directory),
        *("--skip-preload", f"--start-at={warmup_start:%FT%TZ}", f"--zipf={ZIPF_EXPONENTS[options.distribution]}"),
        *(f"--warmup={options.warmup}s", f"--duration={options.duration}s"),
        f"--concurrency={options.concurrency}" if options.concurrency else f"--rate={options.rate}",
        *([] if options.importers else ["--no-importers"]),
    ]
    bench_file = output_directory / f"{options.name}.{options.client_index}.bench.json"
    with bench_file.open("w") as output, subprocess.Popen(command, stdout=output) as bench:
        try:
            with suppress(subprocess.TimeoutExpired):
                raise SystemExit(f"bench ended during the warm-up: exit_code={bench.wait(start_time - time.time())}")
            if options.client_index == 0:
                run = observe_period(cluster, start_time, end_time)
                (output_directory / f"{options.name}.run.json").write_text(json.dumps(run))
            on_measured()
            bench.wait()
        finally:
            bench.terminate()
    if bench_file.stat().st_size == 0:
        raise SystemExit(f"bench ended without a report: exit_code={bench.returncode}")


def observe_period(cluster: Cluster, start_time: int, end_time: int) -> dict[str, object]:
    # An overloaded node delays its scrape, which must not shorten the probe.
    with ThreadPoolExecutor() as executor:
        initial_histograms = executor.submit(scrape_histograms, cluster)
        floor_millis = measure_floor(cluster.nodes, end_time)
    histograms = scrape_histograms(cluster)
    histograms.subtract(initial_histograms.result())
    return {
        "start_time": start_time,
        "end_time": end_time,
        "node_count": len(cluster.nodes),
        "floor_millis": floor_millis,
        "histograms": histograms,
        "live_bytes": sum_metric(cluster, "engine_live_bytes"),
    }
