"""Combines the files of all machines into the costs per acknowledged client write, summed over all six replicas."""

import json
import mmap
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from machine_report import Json, summarize_machines

# Compaction and scrubs. The WAL's scrub runs on a virtual thread, whose carriers are a ForkJoinPool.
BACKGROUND_THREAD_PATTERN = re.compile(r"engine-gc|engine-reclaim|rocksdb|ForkJoinPool|.*scrub")
PAUSE_PATTERN = re.compile(r"^\[(\d+)ms\].* Pause (\w+).* ([\d.]+)ms$", re.MULTILINE)
PERCENTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999}
MIN_PRINTED_SHARE = 0.01
MAX_PRINTED_VIOLATION_COUNT = 5
WINDOW_SECONDS = 10
FAILURE_KINDS = ("refused", "indeterminate", "unsent")


def read_bench_report(run_file: Path, directory: Path, launcher: Path) -> Json:
    files = list(directory.rglob(run_file.name.replace(".run.json", ".[0-9]*.bench.json")))
    report: Json = json.loads(files[0].read_text())
    if report["clients"][0]["count"] > 1:
        command = [str(launcher), "bench", "merge", "--json", *map(str, files)]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return report


def find_sample_pairs(directory: Path, run: Json) -> list[tuple[Json, Json]]:
    """Returns each node's samples at the start and at the end of the measured period, or of each process within it."""
    pairs = []
    for file in directory.rglob("*.samples.jsonl"):
        all_samples = map(json.loads, file.read_text().split("\n")[:-1])
        samples = [sample for sample in all_samples if run["start_time"] <= sample["time"] <= run["end_time"]]
        if samples:
            pairs.append((samples[0], samples[-1]))
    if len(pairs) < run["node_count"]:
        raise SystemExit(f"samples are missing: sampled_node_count={len(pairs)}, node_count={run['node_count']}")
    return pairs


def summarize_pauses(directory: Path, run: Json) -> Json:
    pauses_millis: dict[str, list[float]] = {"young": [], "full": [], "other": []}
    for file in directory.rglob("*.gc.log"):
        for time_millis, kind, millis in PAUSE_PATTERN.findall(file.read_text()):
            if run["start_time"] <= int(time_millis) / 1e3 <= run["end_time"]:
                pauses_millis.get(kind.lower(), pauses_millis["other"]).append(float(millis))
    return {
        kind: {"count": len(millis), "longest_ms": max(millis, default=0), "total_ms": sum(millis)}
        for kind, millis in pauses_millis.items()
    }


def compute_percentile(buckets: list[tuple[float, int]], fraction: float) -> float:
    """Interpolates within `buckets`, which are pairs of an upper bound and a cumulative count."""
    rank = fraction * buckets[-1][1]
    lower_bound, lower_count = 0.0, 0
    for bound, count in buckets[:-1]:
        if count >= rank:
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = bound, count
    return lower_bound


def summarize_histograms(totals: dict[str, int]) -> Json:
    histograms = defaultdict(list)
    for key, count in totals.items():
        name, bound = key.split()
        if bound != "sum":
            histograms[name].append((float(bound) * 1e3, count))
    return {
        name: {"count": buckets[-1][1], "mean": totals[f"{name} sum"] / 1e3 / buckets[-1][1]}
        | {label: compute_percentile(buckets, fraction) for label, fraction in PERCENTILES.items()}
        for name, buckets in histograms.items()
        if buckets[-1][1] > 0
    }


def summarize_latency(bench: Json, run: Json) -> Json:
    floor_millis = sorted(run["floor_millis"])
    rows: Json = {}
    for name, key in {"write": "write_latency", "read": "read_latency", "lag": "replication_lag"}.items():
        distribution = bench["load"]["total"][key]
        rows[name] = {"count": distribution["count"]} | {
            label: distribution[label.replace(".", "") + "_millis"] for label in PERCENTILES
        }
    rows["floor"] = {"count": len(floor_millis)} | {
        label: floor_millis[int(len(floor_millis) * fraction)] for label, fraction in PERCENTILES.items()
    }
    rows["write / floor"] = {label: rows["write"][label] / rows["floor"][label] for label in PERCENTILES}
    return rows


def summarize_threads(pairs: list[tuple[Json, Json]], write_count: int) -> dict[str, dict[str, float]]:
    groups: dict[str, Counter[str]] = defaultdict(Counter)
    for first, last in pairs:
        for name, counters in last["threads"].items():
            groups[name].update(counters)
        for name, counters in first["threads"].items():
            groups[name].subtract(counters)
    return {
        name: {
            "cpu_us": counters["cpu_micros"] / write_count,
            "allocated_kb": counters["allocated_bytes"] / 1e3 / write_count,
            "major_faults": counters["major_faults"] / write_count,
            "page_reads": counters["read_bytes"] / mmap.PAGESIZE / write_count,
            "written_kb": counters["written_bytes"] / 1e3 / write_count,
            "wake_ups": counters["voluntary_switches"] / write_count,
            "preemptions": counters["involuntary_switches"] / write_count,
        }
        for name, counters in sorted(groups.items(), key=lambda group: -group[1]["cpu_micros"])
    }


def summarize_windows(windows: list[Json]) -> Json:
    return {
        f"{index * WINDOW_SECONDS} s": {
            "writes/s": window["acknowledged_count"] / WINDOW_SECONDS,
            **{kind: window[f"{kind}_count"] for kind in FAILURE_KINDS},
            "write_p50": window["write_latency"]["p50_millis"],
            "write_p99": window["write_latency"]["p99_millis"],
            "lag_p99": window["replication_lag"]["p99_millis"],
        }
        for index, window in enumerate(windows)
    }


def create_report(run_file: Path, directory: Path, launcher: Path, heal_time: float | None) -> Json:
    run = json.loads(run_file.read_text())
    bench = read_bench_report(run_file, directory, launcher)
    load, pairs = bench["load"], find_sample_pairs(directory, run)
    write_count = max(1, load["total"]["acknowledged_count"])
    threads = summarize_threads(pairs, write_count)
    totals = {column: sum(row[column] for row in threads.values()) for column in threads["shard"]}
    increases: Counter[str] = Counter()
    for first, last in pairs:
        increases.update(last["counters"])
        increases.subtract(first["counters"])
    sampled_seconds = sum(last["time"] - first["time"] for first, last in pairs)
    total_ticks = sum(increases[state] for state in ("busy", "idle", "iowait", "stolen"))
    background_reads = sum(row["page_reads"] for name, row in threads.items() if BACKGROUND_THREAD_PATTERN.match(name))
    return {
        "name": run_file.name.removesuffix(".run.json"),
        "violations": bench["check"]["violations"],
        "run": {
            "seconds": load["duration_seconds"],
            "writes_per_second": load["writes_per_second"],
            "failed_requests": sum(load["total"][f"{kind}_count"] for kind in FAILURE_KINDS),
            "imports_with_warmup": bench["figures"].get("import_count", 0),
            "pending_imports": bench["figures"].get("pending_import_count", 0),
            "worst_window_write_p99_ms": max(window["write_latency"]["p99_millis"] for window in load["windows"]),
            "machine_busy_percent": 100 - 100 * (increases["idle"] + increases["iowait"]) / total_ticks,
            "machine_stolen_percent": 100 * increases["stolen"] / total_ticks,
            "sampled_node_percent": 100 * sampled_seconds / run["node_count"] / (run["end_time"] - run["start_time"]),
            "min_node_data_mb": min(last["data_bytes"] for _, last in pairs) / 1e6,
            "mean_node_live_mb": run.get("live_bytes", 0) / run["node_count"] / 1e6,
            "max_page_cache_mb": max(last["page_cache_bytes"] for _, last in pairs) / 1e6,
            "max_node_anonymous_mb": max(last["anonymous_bytes"] for _, last in pairs) / 1e6,
        },
        "per_write": {
            "shard_major_faults": threads["shard"]["major_faults"],
            "shard_page_reads": threads["shard"]["page_reads"],
            "foreground_page_reads": totals["page_reads"] - background_reads,
            "disk_written_kb": totals["written_kb"],
            "allocated_kb": totals["allocated_kb"],
            "cpu_us": totals["cpu_us"],
            "sent_packets": increases["sent_packets"] / write_count,
            "context_switches": totals["wake_ups"] + totals["preemptions"],
            "link_bytes": load["link_bytes_per_write"],
        },
        "latency_ms": summarize_latency(bench, run),
        # A restart resets a node's histograms.
        "stages_ms": summarize_histograms(run["histograms"] if len(pairs) == run["node_count"] else {}),
        "collections": summarize_pauses(directory, run),
        "threads_per_write": {
            name: row
            for name, row in threads.items()
            if any(value > MIN_PRINTED_SHARE * totals[column] for column, value in row.items())
        },
        "windows": summarize_windows(load["windows"]),
    } | summarize_machines(directory, run, heal_time)


def format_number(value: float | None) -> str:
    if value is None:
        return ""
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}" if value >= 0.01 or value == 0 else f"{value:.5f}"


def print_table(title: str, rows: Json) -> None:
    columns = list(dict.fromkeys(column for row in rows.values() for column in row))
    print(f"\n{title:<28}", *(f"{column:>12}" for column in columns))
    for name, row in rows.items():
        print(f"  {name:<26}", *(f"{format_number(row.get(column)):>12}" for column in columns))


def print_report(report: Json) -> None:
    print(
        f"== {report['name']}: {len(report['violations'])} violations",
        *report["violations"][:MAX_PRINTED_VIOLATION_COUNT],
        sep="\n",
    )
    for title in ("run", "per_write"):
        print_table(title, {name: {"": value} for name, value in report[title].items()})
    for title in (
        "latency_ms",
        "stages_ms",
        "collections",
        "threads_per_write",
        "windows",
        "machines",
        "slowest_nodes",
        "phase_seconds",
    ):
        if report[title]:
            print_table(title, report[title])


def report_runs(directory: Path, launcher: Path, name_pattern: str, heal_time: float | None) -> bool:
    """Prints the matching runs, saves each as NAME.report.json, and returns whether every promise held."""
    run_files = sorted(directory.rglob(f"{name_pattern}.run.json"))
    if not run_files:
        raise SystemExit(f"no run was found: directory={directory}, name={name_pattern}")
    reports = [create_report(run_file, directory, launcher, heal_time) for run_file in run_files]
    for report in reports:
        (directory / f"{report['name']}.report.json").write_text(json.dumps(report, indent=2))
        print_report(report)
    return not any(report["violations"] for report in reports)
