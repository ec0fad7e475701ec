#!/usr/bin/env python3
"""Lists the half seconds with the most slow writes in a run of benchmarks/profile.sh, and what coincided with them.

Usage: correlate.py OUTPUT_DIRECTORY WARMUP_SECONDS DURATION_SECONDS [OPTION OF profile.sh]...
"""

import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from base64 import b64encode
from collections import Counter
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.5
SLOW_SECONDS = {"write_request": 0.015, "wal_sync": 0.007}
PRINTED_INTERVAL_COUNT = 14
# The preload and the measured load each print this line.
BENCH_START_LINE = "Running scenario"
BUCKET_PATTERN = re.compile(
    r'^twinsite_(write_request|wal_sync)_seconds_bucket\{.*le="([^"]+)".*\} (\S+)$', re.MULTILINE
)
SAFEPOINT_PATTERN = re.compile(r'^\[(\d+)ms\] Safepoint "(\w+)".* Total: (\d+) ns', re.MULTILINE)


def count_slow_events(url: str, authorization: str) -> Counter[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", authorization)]
    counts: Counter[str] = Counter()
    buckets = BUCKET_PATTERN.findall(opener.open(f"{url}/metrics").read().decode())
    for name, limit in SLOW_SECONDS.items():
        totals = [int(float(count)) for other, bound, count in buckets if other == name and float(bound) >= limit]
        counts[name] = max(totals) - min(totals)
    return counts


def take_sample(directory: Path) -> Counter[str]:
    cluster = json.loads((directory / "cluster.json").read_text())
    authorization = "Basic " + b64encode(f"{cluster['username']}:{cluster['password']}".encode()).decode()
    sample: Counter[str] = Counter()
    for node in (node for site in cluster["sites"] for node in site["nodes"]):
        sample.update(count_slow_events(node["http_url"], authorization))
        pid = json.loads((directory / "run" / f"{node['name']}.json").read_text())["pid"]
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                name = re.sub(r"engine-|[-:]?\d*\n", "", (task / "comm").read_text())
                sample[name] += int((task / "io").read_text().split()[11]) >> 20
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    sample.update(R=int(fields[2]) >> 11, W=int(fields[6]) >> 11, D=int(fields[13]) >> 11)
    sample["steal_ms"] = int(Path("/proc/stat").read_text().split()[8]) * 10
    return sample


def record_intervals(directory: Path, duration_seconds: int) -> list[tuple[float, float, Counter[str]]]:
    intervals = []
    previous, start_time = take_sample(directory), time.time()
    for _ in range(int(duration_seconds / INTERVAL_SECONDS)):
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        sample, end_time = take_sample(directory), time.time()
        intervals.append((start_time, end_time, sample - previous))
        previous, start_time = sample, end_time
    return intervals


def print_intervals(output: Path, intervals: list[tuple[float, float, Counter[str]]]) -> None:
    for file in output.glob("*.safepoints"):
        for millis, _, nanos in SAFEPOINT_PATTERN.findall(file.read_text()):
            for start_time, end_time, counts in intervals:
                if start_time <= int(millis) / 1e3 < end_time:
                    counts["pause_ms"] = max(counts["pause_ms"], int(nanos) // 1_000_000)

    def format_counts(counts: Counter[str], divisor: int = 1) -> str:
        return " ".join(f"{name}={value // divisor}" for name, value in counts.items() if value // divisor)

    print("Slow writes and syncs; MiB written by thread; MiB read (R), written (W) and discarded (D) on the device")
    print("mean:", format_counts(sum((counts for _, _, counts in intervals), Counter()), len(intervals)))
    worst = sorted(intervals, key=lambda interval: -interval[2]["write_request"])[:PRINTED_INTERVAL_COUNT]
    for start_time, _, counts in sorted(worst, key=lambda interval: interval[0]):
        print(f"{start_time - intervals[0][0]:.1f}:", format_counts(counts))


def run_experiment(output: Path, warmup_seconds: int, duration_seconds: int, options: list[str]) -> int:
    output.mkdir(parents=True)
    command = [
        *(str(Path(__file__).resolve().parents[2] / "benchmarks" / "profile.sh"), f"--directory={output / 'data'}"),
        *(f"--warmup={warmup_seconds}", f"--duration={duration_seconds}", "--bench-option=--skip-verify", *options),
        f"--jvm-option=-Xlog:safepoint:file={output}/%p.safepoints:timemillis",
    ]
    log_file = output / "profile.log"
    with log_file.open("w") as log, subprocess.Popen(command, stderr=log) as profile:
        while log_file.read_text().count(BENCH_START_LINE) < 2:
            if profile.poll() is not None:
                raise SystemExit(log_file.read_text())
            time.sleep(1)
        time.sleep(warmup_seconds + 7)
        intervals = record_intervals(next((output / "data").iterdir()), duration_seconds - 2)
    print_intervals(output, intervals)
    return profile.returncode


if __name__ == "__main__":
    sys.exit(run_experiment(Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]))
