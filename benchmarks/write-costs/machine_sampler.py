"""Records what a dedicated machine and its node do over time, for the shares and phases of a run."""

import json
import re
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from cluster_file import Cluster, Node, fetch_metrics
from node_sampler import read_machine_ticks, read_process_ticks, sleep_until

INTERVAL_SECONDS = 2
METRIC_PATTERN = re.compile(
    r"^twinsite_((?:leader_|recovering_)?replicas|replication_(?:backlog_mutations|lag_seconds)|node_unhealthy"
    r"|engine_(?:size|live)_bytes|\w+_total|\w+_seconds_(?:sum|count))\{.*\} (\d\S*)$",
    re.MULTILINE,
)


def read_disk_counters(data_directory: Path) -> dict[str, int]:
    device = data_directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{device >> 8}:{device & 0xFF}/stat").read_text().split()
    return {"read_bytes": int(fields[2]) * 512, "written_bytes": int(fields[6]) * 512, "busy_millis": int(fields[9])}


def read_shard_nanos(pid: int) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for task_directory in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (task_directory / "comm").read_text().startswith("shard"):
                running_nanos, runnable_nanos, _ = map(int, (task_directory / "schedstat").read_text().split())
                totals.update(count=1, running=running_nanos, runnable=runnable_nanos)
    return totals


def read_node_metrics(cluster: Cluster, node: Node) -> dict[str, float]:
    """Returns the sums over all labels, or nothing while the node does not answer."""
    metrics: dict[str, float] = {}
    with suppress(OSError, HTTPException):
        for name, value in METRIC_PATTERN.findall(fetch_metrics(cluster, node, INTERVAL_SECONDS * 0.75)):
            metrics[name] = round(metrics.get(name, 0) + float(value), 3)
    return {name: value for name, value in metrics.items() if value}


def record_machine(pid: int, cluster: Cluster, node: Node, data_directory: Path, output_directory: Path) -> None:
    """Appends one line of JSON per interval until the node has exited."""
    start_time = time.time()
    with (output_directory / f"{node.name}-{pid}.machine.jsonl").open("a") as output:
        while Path(f"/proc/{pid}").exists():
            sample_time = (int(time.time()) // INTERVAL_SECONDS + 1) * INTERVAL_SECONDS
            sleep_until(sample_time)
            with suppress(FileNotFoundError, ProcessLookupError):
                sample = {
                    "time": sample_time,
                    "start_time": round(start_time, 1),
                    "machine_ticks": read_machine_ticks(),
                    "process_ticks": read_process_ticks(Path(f"/proc/{pid}")),
                    "disk": read_disk_counters(data_directory),
                    "shard_nanos": read_shard_nanos(pid),
                    "metrics": read_node_metrics(cluster, node),
                }
                print(json.dumps(sample, separators=(",", ":")), file=output, flush=True)
