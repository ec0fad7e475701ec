"""Times the rebuild of a wiped node: without load from uncached files, and then under the standard workload."""

import json
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path

from bulk_costs import (
    TICKS_PER_SECOND,
    MeasuredCluster,
    evict_pages,
    finish_command,
    read_ticks,
    start_cluster,
)
from cluster_file import Node, read_cluster
from load_client import create_bench_command, preload_documents, wait_until_serving
from local_steps import control_profiler, find_pids
from node_sampler import read_socket_counters, sleep_until
from write_costs import DEFAULT_LAUNCHER, parse_path

RECEIVER = "east-2"
SAMPLE_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 300
LOAD_START_SECONDS = 8
LOAD_WARMUP_SECONDS = 10
# The length of a window in the report of `bench`.
WINDOW_SECONDS = 10


def parse_options() -> Namespace:
    parser = ArgumentParser(prog="rebuild.sh", description=__doc__, formatter_class=ArgumentDefaultsHelpFormatter)
    parser.add_argument("--launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="bin/twinsite to measure")
    parser.add_argument("--keys", type=int, default=1_700_000, help="2.11 documents each; must exceed `wal_size`")
    parser.add_argument("--rate", type=int, default=10_000, help="writes/s per site in the second rebuild")
    parser.add_argument("--duration", type=int, default=50, help="seconds of that load, which must cover the rebuild")
    parser.add_argument("--partitions", type=int, default=64, help="partition count")
    parser.add_argument("--base-port", type=int, default=12_000, help="of `twinsite up`")
    parser.add_argument("--directory", type=parse_path, help="parent of the temporary directory")
    parser.add_argument("--node-cpus", default="0-23", help="CPU list")
    parser.add_argument("--client-cpus", default="24-31", help="CPU list")
    parser.add_argument("--output", type=parse_path, help="receives the profiles")
    parser.add_argument("--async-profiler", type=parse_path, metavar="LIBRARY", help="profiles the rebuilds")
    parser.add_argument("--profiler-options", default="event=ctimer,interval=4ms,threads", help="of async-profiler")
    parser.set_defaults(client_launcher=DEFAULT_LAUNCHER, threads=2, client_count=1, client_index=0, bench_option=[])
    return parser.parse_args()


def fetch_readiness(node: Node) -> bool | None:
    """Returns None while the node does not listen."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{node.http_url}/ready", timeout=0.2):
            return True
    except (urllib.error.HTTPError, TimeoutError):
        return False
    except OSError:
        return None


def find_time(samples: list[tuple[float, int]], byte_count: float) -> float:
    """Interpolates the time at which `byte_count` had been received."""
    index = next(index for index, (_, sample_bytes) in enumerate(samples) if sample_bytes >= byte_count)
    (start_time, start_bytes), (end_time, end_bytes) = (samples[index - 1], samples[index])
    return start_time + (end_time - start_time) * (byte_count - start_bytes) / (end_bytes - start_bytes)


def sample_received_bytes(node: Node, pid: int) -> list[tuple[float, int]]:
    """Returns the times and the received bytes of the node's sockets, until it is ready."""
    samples = [(time.time(), 0)]
    bytes_by_inode: dict[str, int] = {}
    is_finished = False
    while not is_finished:
        if time.time() > samples[0][0] + TIMEOUT_SECONDS:
            raise SystemExit(f"the node is not ready: timeout_seconds={TIMEOUT_SECONDS}")
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        is_finished = bool(fetch_readiness(node))
        bytes_by_inode |= read_socket_counters(pid, "bytes_received")
        samples.append((time.time(), sum(bytes_by_inode.values())))
    return samples


def read_shard_seconds(pid: int) -> float:
    tick_count = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            tick_count += read_ticks(task) if (task / "comm").read_text().startswith("shard") else 0
    return tick_count / TICKS_PER_SECOND


def wipe_receiver(cluster: MeasuredCluster) -> None:
    cluster.run_command("node", "stop", RECEIVER)
    shutil.rmtree(cluster.directory / RECEIVER / "data")


def measure_rebuild(cluster: MeasuredCluster, name: str, pids: dict[Node, int]) -> str:
    """`pids` are from before the receiver's stop."""
    receiver = read_cluster(cluster.directory).get_node(RECEIVER)
    sources = [Path(f"/proc/{pid}") for node, pid in pids.items() if node.site == receiver.site and node != receiver]
    start_ticks, start_time = sum(map(read_ticks, sources)), time.time()
    command = cluster.start_command("node", "start", RECEIVER)
    while fetch_readiness(receiver) is None:
        if command.poll():
            raise SystemExit(f"the node did not start: exit_code={command.returncode}")
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    profiled_pids = {node: pid for node, pid in find_pids(cluster.directory).items() if node.site == receiver.site}
    control_profiler(cluster.options, profiled_pids, "start", name)
    samples = sample_received_bytes(receiver, profiled_pids[receiver])
    source_seconds = (sum(map(read_ticks, sources)) - start_ticks) / TICKS_PER_SECOND
    control_profiler(cluster.options, profiled_pids, "stop", name)
    shard_seconds = read_shard_seconds(profiled_pids[receiver])
    finish_command(command)
    ready_time, total_bytes = samples[-1]
    first_time, last_time = (find_time(samples, 0.02 * total_bytes), find_time(samples, 0.98 * total_bytes))
    return (
        f"{name}: mb_per_second={0.96 * total_bytes / (last_time - first_time) / 1e6:.0f}"
        f" received_mb={total_bytes / 1e6:.0f} first_bytes_seconds={first_time - start_time:.1f}"
        f" ready_seconds={ready_time - start_time:.1f} source_cpu_seconds={source_seconds:.1f}"
        f" receiver_shard_cpu_seconds={shard_seconds:.1f}"
    )


def measure_unloaded(cluster: MeasuredCluster) -> str:
    pids = find_pids(cluster.directory)
    with evict_pages(cluster):
        pass
    wipe_receiver(cluster)
    return measure_rebuild(cluster, "unloaded", pids)


def measure_loaded(cluster: MeasuredCluster) -> str:
    options, pids = cluster.options, find_pids(cluster.directory)
    wipe_receiver(cluster)
    start_time = int(time.time()) + LOAD_START_SECONDS
    command = [
        *("taskset", "--cpu-list", options.client_cpus, *create_bench_command(options, cluster.directory)),
        *("--skip-preload", "--skip-verify", f"--start-at={datetime.fromtimestamp(start_time, UTC):%FT%TZ}"),
        *(f"--warmup={LOAD_WARMUP_SECONDS}s", f"--duration={options.duration}s", f"--rate={options.rate}"),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench, ExitStack() as cleanup:
        cleanup.callback(bench.terminate)
        sleep_until(start_time + LOAD_WARMUP_SECONDS + WINDOW_SECONDS)
        line = measure_rebuild(cluster, "loaded", pids)
        if time.time() > start_time + LOAD_WARMUP_SECONDS + options.duration:
            raise SystemExit(f"the load ended before the rebuild: duration={options.duration}")
        report = json.loads(bench.communicate()[0])
    load = report["load"]
    p99s = [f"{window['write_latency']['p99_millis']:.0f}" for window in load["windows"]]
    failed_count = sum(load["total"][f"{kind}_count"] for kind in ("refused", "indeterminate", "unsent"))
    violations = json.dumps(report["check"]["violation_counts"])
    return f"{line} p99_ms_before={p99s[0]} p99_ms_after={','.join(p99s[1:])} failed={failed_count} {violations=!s}"


def main() -> None:
    options = parse_options()
    subprocess.run([options.client_launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds a checkout.
    directory = Path(tempfile.mkdtemp(prefix="twinsite-rebuild-", dir=options.directory))
    with start_cluster(options, directory) as cluster:
        preload_documents(options, directory)
        cluster.wait_until_drained()
        for measure in (measure_unloaded, measure_loaded):
            wait_until_serving(options.launcher, directory)
            print(measure(cluster), flush=True)


if __name__ == "__main__":
    main()
