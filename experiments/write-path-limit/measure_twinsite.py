#!/usr/bin/env python3
"""Measures Twinsite with the counters that the prototype reports. Run it in an empty network namespace.

Usage: measure_twinsite.py RELEASE_DIRECTORY DATA_DIRECTORY 'UP_OPTIONS' 'BENCH_OPTIONS'...
Each BENCH_OPTIONS is one run and must contain --duration Ns.
"""

import base64
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

release_directory, data_directory, up_options, *bench_runs = sys.argv[1:]
TWINSITE = os.path.join(release_directory, "bin", "twinsite")
METRICS = {
    "writes": "twinsite_store_local_writes_total",
    "imports": "twinsite_store_imports_total",
    "syncs": "twinsite_wal_sync_seconds_count",
    "sync_seconds": "twinsite_wal_sync_seconds_sum",
}


def find_group(pattern: str, text: str) -> str:
    match = re.search(pattern, text, re.MULTILINE)
    if match is None:
        raise ValueError(f"no match: pattern={pattern!r}")
    return match[1]


def read_sample(cluster: dict[str, Any], pids: list[int]) -> dict[str, float]:
    sample: dict[str, float] = dict.fromkeys([*METRICS, "cpu_us", "disk_bytes"], 0)
    credentials = base64.b64encode(f"admin:{cluster['password']}".encode()).decode()
    for node in (node for site in cluster["sites"] for node in site["nodes"]):
        request = urllib.request.Request(
            node["http_url"] + "/metrics", headers={"Authorization": "Basic " + credentials}
        )
        text = urllib.request.urlopen(request, timeout=10).read().decode()
        for name, metric in METRICS.items():
            sample[name] += float(find_group(rf"^{metric}{{.*}} (\S+)", text))
    for pid in pids:
        sample["cpu_us"] += sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) * 10_000
        sample["disk_bytes"] += int(find_group(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text()))
    sample["packets"] = int(find_group(r"^Tcp:(?: -?\d+){10} (\d+)", Path("/proc/net/snmp").read_text()))
    sample["steal_ticks"] = sum(int(line.split()[8]) for line in Path("/proc/stat").read_text().splitlines()[1:13])
    sample["time"] = time.monotonic()
    return sample


def run_bench(cluster: dict[str, Any], pids: list[int], options: str, is_first: bool) -> None:
    command = [
        "taskset",
        "-c",
        "14-31",
        TWINSITE,
        "bench",
        "--directory",
        data_directory,
        "--json",
        "--skip-verify",
        "--key-prefix",
        "bench-limit",
        "--threads",
        "4",
        *options.split(),
        *([] if is_first else ["--skip-preload"]),
    ]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    samples = []
    while process.poll() is None:
        samples.append(read_sample(cluster, pids))
        time.sleep(2)
    # The sample after the last increase of the write count is outside the measured time.
    end_index = max(i for i in range(1, len(samples)) if samples[i]["writes"] > samples[i - 1]["writes"] + 1000) - 1
    duration_seconds = int(find_group(r"--duration (\d+)s", options))
    first, last = samples[end_index - (duration_seconds - 3) // 2], samples[end_index]
    change = {name: last[name] - first[name] for name in last}
    report = json.loads(process.communicate()[0])
    latency = report["load"]["total"]["write_latency"]
    print(
        options,
        f"\n  writes/s={report['load']['writes_per_second']}",
        "p50/p99/p99.9_ms={p50_millis:.1f}/{p99_millis:.1f}/{p999_millis:.1f}".format(**latency),
        f"check_passed={report['check']['passed']} steal={change['steal_ticks'] / change['time'] / 12:.0f}%",
        *(
            f"{name}={change[name] / change['writes']:.3f}"
            for name in ("cpu_us", "disk_bytes", "syncs", "packets", "imports")
        ),
        f"sync_ms={1000 * change['sync_seconds'] / change['syncs']:.2f}",
        flush=True,
    )


try:
    subprocess.run(
        [
            TWINSITE,
            "up",
            "--detach",
            "--directory",
            data_directory,
            "--base-port",
            "13000",
            "--node-cpus",
            "0-11",
            "--link-cpus",
            "12-13",
            "--heap",
            "4GiB",
            "--shards",
            "2",
            *up_options.split(),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    cluster = json.loads(Path(data_directory, "cluster.json").read_text())
    pids = [
        json.loads(Path(path).read_text())["pid"]
        for path in glob.glob(os.path.join(data_directory, "run", "*st-*.json"))
    ]
    for index, options in enumerate(bench_runs):
        run_bench(cluster, pids, options, index == 0)
finally:
    subprocess.run([TWINSITE, "down", "--directory", data_directory], stdout=subprocess.DEVNULL, check=False)
    subprocess.run(["du", "-sh", data_directory], check=False)
    shutil.rmtree(data_directory)
