"""Derives from the machines' samples how they spent their time, which were slowest, and when each phase ended."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import mean
from typing import Any

Json = dict[str, Any]

SLOWEST_NODE_COUNT = 8
SLOWEST_NODE_COLUMNS = ("write_ms", "stolen_%", "idle_%", "shard_runnable_%", "leaders", "wal_sync_ms")
RESTART_GROUP_SECONDS = 10
LEADER_SHARE = 0.9
REPLAYED_SHARE = 0.99
MIN_REPLAY_LAG_SECONDS = 10


def read_processes(directory: Path) -> list[tuple[str, list[Json]]]:
    """Returns the node's name and the samples of each process. A power loss can truncate the last line."""
    return [
        (re.sub(r"-\d+\.machine\.jsonl", "", file.name), list(map(json.loads, file.read_text().split("\n")[:-1])))
        for file in sorted(directory.rglob("*.machine.jsonl"))
    ]


def measure_node(first: Json, last: Json) -> dict[str, float]:
    def get_increase(group: str, name: str) -> float:
        return float(last[group].get(name, 0) - first[group].get(name, 0))

    def get_mean_millis(stage: str) -> float:
        count = get_increase("metrics", f"{stage}_seconds_count")
        return 1e3 * get_increase("metrics", f"{stage}_seconds_sum") / count if count else 0

    seconds = last["time"] - first["time"]
    total_ticks = sum(get_increase("machine_ticks", name) for name in last["machine_ticks"])
    ticks = {f"node_{mode}": get_increase("process_ticks", mode) for mode in ("user", "kernel")}
    ticks |= {state: get_increase("machine_ticks", state) for state in ("stolen", "iowait", "idle")}
    ticks["outside_node"] = total_ticks - sum(ticks.values())
    shard_nanos = last["shard_nanos"]["count"] * seconds * 1e9
    return {f"{name}_%": 100 * value / total_ticks for name, value in ticks.items()} | {
        "shard_running_%": 100 * get_increase("shard_nanos", "running") / shard_nanos,
        "shard_runnable_%": 100 * get_increase("shard_nanos", "runnable") / shard_nanos,
        "disk_busy_%": get_increase("disk", "busy_millis") / seconds / 10,
        "disk_read_mb/s": get_increase("disk", "read_bytes") / seconds / 1e6,
        "disk_written_mb/s": get_increase("disk", "written_bytes") / seconds / 1e6,
        "turns/s": get_increase("metrics", "shard_turn_seconds_count") / seconds,
        "wal_syncs/s": get_increase("metrics", "wal_sync_seconds_count") / seconds,
        "wal_sync_ms": get_mean_millis("wal_sync"),
        "write_ms": get_mean_millis("write_request"),
        "leaders": last["metrics"].get("leader_replicas", 0),
    }


def summarize_values(values: list[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {"count": len(ordered), "mean": mean(ordered)} | {
        label: ordered[math.ceil(len(ordered) * share) - 1]
        for label, share in (("half", 0.5), ("90%", 0.9), ("all", 1))
    }


def find_delay(samples: list[Json], start_time: float, is_done: Callable[[Json], bool]) -> float:
    """Returns the seconds until the first metrics that satisfy `is_done`; infinity if none does."""
    times = (sample["time"] for sample in samples if sample["metrics"] and is_done(sample["metrics"]))
    return next((time - start_time for time in times if time >= start_time), math.inf)


def measure_restarts(processes: list[tuple[str, list[Json]]], run: Json, leaders_per_node: float) -> Json:
    """Returns the phases of each group of nodes that started together, in seconds from their start."""
    phases: dict[str, Callable[[Json], bool]] = {
        "opened": lambda _: True,
        "caught up": lambda metrics: "replicas" in metrics and "recovering_replicas" not in metrics,
        "leading": lambda metrics: metrics.get("leader_replicas", 0) >= LEADER_SHARE * leaders_per_node,
    }
    delays = defaultdict(list)
    group_time = -math.inf
    for start_time, samples in sorted(((s[0]["start_time"], s) for _, s in processes if s), key=lambda pair: pair[0]):
        if run["start_time"] <= start_time <= run["end_time"]:
            if start_time > group_time + RESTART_GROUP_SECONDS:
                group_time = start_time
            for phase, is_done in phases.items():
                name = f"start at {group_time - run['start_time']:.0f} s: {phase}"
                delays[name].append(find_delay(samples, start_time, is_done))
    return {name: summarize_values(values) for name, values in delays.items()}


def measure_replay(samples_by_node: list[list[Json]], heal_time: float) -> Json:
    """Returns the seconds from `heal_time` until each node has sent 99% of the largest backlog that it had before."""
    backlogs, delays = [], []
    for samples in samples_by_node:
        peak: Json = max(
            (sample for sample in samples if sample["time"] <= heal_time),
            default={"metrics": {}},
            key=lambda sample: sample["metrics"].get("replication_backlog_mutations", 0),
        )
        if peak["metrics"].get("replication_lag_seconds", 0) >= MIN_REPLAY_LAG_SECONDS:
            backlogs.append(peak["metrics"]["replication_backlog_mutations"])
            delays.append(
                find_delay(
                    samples,
                    heal_time,
                    lambda metrics: (
                        metrics.get("replication_backlog_mutations", 0) <= (1 - REPLAYED_SHARE) * backlogs[-1]
                    ),
                )
            )
    return {f"replay of {sum(backlogs) / 1e6:.1f} million": summarize_values(delays)} if delays else {}


def summarize_machines(directory: Path, run: Json, heal_time: float | None) -> Json:
    """Returns the tables of one run. They are empty if its nodes shared a machine."""
    # A phase can end after the run.
    processes = [
        (name, [sample for sample in samples if sample["time"] >= run["start_time"]])
        for name, samples in read_processes(directory)
    ]
    answered = [
        (name, [sample for sample in samples if sample["metrics"] and sample["time"] <= run["end_time"]])
        for name, samples in processes
    ]
    # A restarted node is represented by its last process.
    answered.sort(key=lambda process: process[1][0]["time"] if process[1] else 0)
    samples_by_node = {name: samples for name, samples in answered if len(samples) > 1}
    rows = {name: measure_node(samples[0], samples[-1]) for name, samples in samples_by_node.items()}
    if not rows:
        return {"machines": {}, "slowest_nodes": {}, "phase_seconds": {}}
    slowest_names = sorted(rows, key=lambda name: -rows[name]["write_ms"])[:SLOWEST_NODE_COUNT]
    phases = measure_restarts(processes, run, mean(row["leaders"] for row in rows.values()))
    if heal_time is not None and run["start_time"] <= heal_time <= run["end_time"]:
        phases |= measure_replay([samples for _, samples in processes], heal_time)
    return {
        "machines": {
            column: summarize_values([row[column] for row in rows.values()]) for column in rows[slowest_names[0]]
        },
        "slowest_nodes": {
            name: {column: rows[name][column] for column in SLOWEST_NODE_COLUMNS} for name in slowest_names
        },
        "phase_seconds": phases,
    }
