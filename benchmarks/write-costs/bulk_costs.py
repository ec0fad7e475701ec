"""Measures the bulk commands. Each runs once to warm the nodes, and then with the CPU time of all processes counted."""

import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing import Process
from pathlib import Path

from cold_data import EVICTION_INTERVAL_SECONDS, evict_segments
from local_steps import control_profiler, find_pids
from node_sampler import measure_directory_bytes, read_fields
from write_costs import DEFAULT_LAUNCHER, parse_path

CHECKOUT = DEFAULT_LAUNCHER.parents[1]
GENERATOR_SOURCE = CHECKOUT / "benchmarks/comparisons/src/main/java/io/twinsite/benchmarks/LoadFileGenerator.java"
WARMUP_PREFIX, MEASURED_PREFIX = "warmup:", "shipment:"
CHANGED_SHARE = 0.01
SAMPLE_INTERVAL_SECONDS = 0.1
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
HEADER = """CPU microseconds per document; in parentheses, the part of the JIT compilers, which a longer job amortizes
job          documents seconds client        nodes            sum documents/CPU-s nodes_read_MB output_MB"""


def parse_options() -> Namespace:
    parser = ArgumentParser(prog="bulk-costs.sh", description=__doc__, formatter_class=ArgumentDefaultsHelpFormatter)
    parser.add_argument("--launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="bin/twinsite to measure")
    parser.add_argument("--documents", type=int, default=2_500_000, help="to load and restore")
    parser.add_argument("--warmup-documents", type=int, default=500_000, help="to load and restore before those")
    parser.add_argument("--body-bytes", type=int, default=1000, help="of each document")
    parser.add_argument("--cold", action="store_true", help="only read, and evict each page 1 to 2 s after its use")
    parser.add_argument("--partitions", type=int, default=64, help="partition count")
    parser.add_argument("--base-port", type=int, default=12_000, help="of `twinsite up`")
    parser.add_argument("--directory", type=parse_path, help="parent of the temporary directory")
    parser.add_argument("--node-cpus", default="0-11", help="CPU list")
    parser.add_argument("--client-cpus", default="14-21", help="CPU list")
    parser.add_argument("--output", type=parse_path, help="receives the profiles")
    parser.add_argument("--async-profiler", type=parse_path, metavar="LIBRARY", help="profiles the measured jobs")
    parser.add_argument("--profiler-options", default="event=ctimer,interval=2ms", help="such as event=alloc,total")
    options = parser.parse_args()
    if options.async_profiler and not options.output:
        parser.error("--async-profiler needs --output")
    return options


def generate_documents(options: Namespace, file: Path, document_count: int, key_prefix: str) -> Path:
    java = [f"{os.environ['JAVA_HOME']}/bin/java", "-cp", f"{CHECKOUT}/distribution/target/lib/*"]
    subprocess.run(
        [*java, GENERATOR_SOURCE, file, str(document_count), str(options.body_bytes), key_prefix], check=True
    )
    return file


class CompilerTime:
    """Sums the CPU time of JIT compiler threads, which may end between two samples."""

    def __init__(self) -> None:
        self.ticks_by_thread: dict[Path, int] = {}

    def take_sample(self, pids: Iterable[int]) -> None:
        for pid in pids:
            with suppress(FileNotFoundError, ProcessLookupError):
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    if "CompilerThre" in (thread / "comm").read_text():
                        self.ticks_by_thread[thread] = read_ticks(thread)

    def get_seconds(self) -> float:
        return sum(self.ticks_by_thread.values()) / TICKS_PER_SECOND


class MeasuredCluster:
    def __init__(self, options: Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory

    def start_command(self, *arguments: object, java_options: str = "") -> subprocess.Popen[str]:
        command = ["taskset", "--cpu-list", self.options.client_cpus, self.options.launcher, *map(str, arguments)]
        environment = os.environ | {"TWINSITE_DIRECTORY": str(self.directory), "TWINSITE_JAVA_OPTIONS": java_options}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)

    def run_command(self, *arguments: object) -> str:
        return finish_command(self.start_command(*arguments))

    def wait_until_drained(self) -> None:
        while any(s["replication"]["backlog_count"] for s in json.loads(self.run_command("status", "--json"))["sites"]):
            time.sleep(0.2)

    def measure_job(self, name: str, document_count: int, *arguments: object, output: Path | None = None) -> str:
        """Counts the nodes' time until the other site has the job's writes, if it makes any."""
        options = self.options
        pids = find_pids(self.directory)
        profile = f"-agentpath:{options.async_profiler}=start,{options.profiler_options},file={options.output}/{name}"
        control_profiler(options, pids, "start", name)
        start_counters = read_node_counters(list(pids.values()))
        start_client_seconds, start_time = read_child_seconds(), time.monotonic()
        client_compilers, node_compilers = CompilerTime(), CompilerTime()
        node_compilers.take_sample(pids.values())
        start_compiler_seconds = node_compilers.get_seconds()
        client = self.start_command(
            *arguments, java_options=f"{profile}-client.collapsed" if options.async_profiler else ""
        )
        while client.poll() is None:
            client_compilers.take_sample([client.pid])
            node_compilers.take_sample(pids.values())
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        finish_command(client)
        client_seconds, seconds = read_child_seconds() - start_client_seconds, time.monotonic() - start_time
        if name in ("load", "restore"):
            self.wait_until_drained()
        counters = read_node_counters(list(pids.values())) - start_counters
        node_compilers.take_sample(pids.values())
        control_profiler(options, pids, "stop", name)
        node_seconds = counters["ticks"] / TICKS_PER_SECOND
        client_micros, node_micros, client_jit_micros, node_jit_micros = (
            1e6 * value / document_count
            for value in (
                client_seconds,
                node_seconds,
                client_compilers.get_seconds(),
                node_compilers.get_seconds() - start_compiler_seconds,
            )
        )
        line = (
            f"{name:12} {document_count:9} {seconds:7.1f} {client_micros:6.1f} ({client_jit_micros:4.1f})"
            f" {node_micros:6.1f} ({node_jit_micros:4.1f}) {client_micros + node_micros:6.1f}"
            f" {1e6 / (client_micros + node_micros):15.0f}"
            f" {counters['read_bytes'] / 1e6:13.0f} {measure_directory_bytes(output) / 1e6 if output else 0:9.0f}"
        )
        print(line, file=sys.stderr)
        return line


def finish_command(process: subprocess.Popen[str]) -> str:
    output, _ = process.communicate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args, output)
    return output


def read_ticks(task_directory: Path) -> int:
    fields = (task_directory / "stat").read_text().rpartition(") ")[2].split()
    return int(fields[11]) + int(fields[12])


def read_child_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_node_counters(pids: list[int]) -> Counter[str]:
    counters: Counter[str] = Counter()
    for pid in pids:
        read_bytes = read_fields(Path(f"/proc/{pid}/io"))["read_bytes"]
        counters.update(ticks=read_ticks(Path(f"/proc/{pid}")), read_bytes=read_bytes)
    return counters


@contextmanager
def start_cluster(options: Namespace, directory: Path) -> Iterator[MeasuredCluster]:
    cluster = MeasuredCluster(options, directory)
    command = [
        *(options.launcher, "up", "--detach", f"--directory={directory}", "--heap=1536MiB", "--shards=2"),
        *(f"--base-port={options.base_port}", f"--partitions={options.partitions}"),
        *(f"--node-cpus={options.node_cpus}", "--jvm-option=-XX:+StartAttachListener"),
    ]
    try:
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        yield cluster
    finally:
        cluster.run_command("down")
        shutil.rmtree(directory)


@contextmanager
def evict_pages(cluster: MeasuredCluster) -> Iterator[None]:
    processes = [Process(target=evict_segments, args=(pid,)) for pid in find_pids(cluster.directory).values()]
    for process in processes:
        process.start()
    try:
        time.sleep(5 * EVICTION_INTERVAL_SECONDS)
        yield
    finally:
        for process in processes:
            process.kill()


def measure_load(cluster: MeasuredCluster, directory: Path) -> str:
    options, file = cluster.options, directory / "documents.jsonl"
    cluster.run_command("load", generate_documents(options, file, options.warmup_documents, WARMUP_PREFIX))
    generate_documents(options, file, options.documents, MEASURED_PREFIX)
    cluster.run_command("verify")
    cluster.run_command("backup", "create", directory / "warmup")
    shutil.rmtree(directory / "warmup")
    line = cluster.measure_job("load", options.documents, "load", file)
    file.unlink()
    return line


def measure_reads(cluster: MeasuredCluster, directory: Path) -> Iterator[str]:
    options = cluster.options
    document_count = options.warmup_documents + options.documents
    backups, exports = directory / "backups", directory / "exports"
    yield cluster.measure_job("verify", document_count, "verify")
    yield cluster.measure_job("backup", document_count, "backup", "create", backups, output=backups)
    exports.mkdir()
    yield cluster.measure_job("export", document_count, "export", "--output", exports / "all.jsonl", output=exports)
    shutil.rmtree(exports)
    changes = directory / "changes.jsonl"
    generate_documents(options, changes, round(CHANGED_SHARE * document_count), MEASURED_PREFIX)
    cluster.run_command("load", "--overwrite", changes)
    increment = backups / "backup-000002"
    yield cluster.measure_job("incremental", document_count, "backup", "create", backups, output=increment)


def measure_restore(cluster: MeasuredCluster, directory: Path) -> str:
    arguments = ("backup", "restore", directory / "backups", "--yes", "--key-prefix")
    cluster.run_command(*arguments, WARMUP_PREFIX)
    cluster.wait_until_drained()
    line = cluster.measure_job("restore", cluster.options.documents, *arguments, MEASURED_PREFIX)
    cluster.run_command("verify")
    expected_count = cluster.options.warmup_documents + cluster.options.documents
    counts = [site["document_count"] for site in json.loads(cluster.run_command("status", "--json"))["sites"]]
    if counts != [expected_count] * 2:
        raise SystemExit(f"the restored sites lack documents: counts={counts}, expected={expected_count}")
    return line


def measure_jobs(options: Namespace) -> list[str]:
    # A cache that exists for only one of two compared builds would shorten only its warm-up.
    for launcher in {options.launcher, DEFAULT_LAUNCHER}:
        subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds a checkout.
    os.environ["TWINSITE_SKIP_BUILD"] = "1"
    if options.output:
        options.output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="twinsite-bulk-", dir=options.directory) as name:
        directory = Path(name)
        with start_cluster(options, directory / "source") as cluster:
            lines = [measure_load(cluster, directory)]
            if options.cold:
                with evict_pages(cluster):
                    return list(measure_reads(cluster, directory))
            lines += measure_reads(cluster, directory)
        with start_cluster(options, directory / "target") as cluster:
            return [*lines, measure_restore(cluster, directory)]


if __name__ == "__main__":
    # An exception runs the clean-up, which stops the nodes.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    print(HEADER, *measure_jobs(parse_options()), sep="\n")
