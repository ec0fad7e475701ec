"""Records a node's cumulative counters from outside its process, so that any release can be measured."""

import json
import os
import re
import socket
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 5
UNIT_BYTES = {"B": 1, "K": 1 << 10, "M": 1 << 20, "G": 1 << 30}
ALLOCATION_PATTERN = re.compile(r'^".* allocated=(\d+)([BKMG]) .* nid=(\d+) ', re.MULTILINE)


def get_jvm_options(output_directory: Path, node_name: str) -> list[str]:
    """Returns the options that a node needs for its allocation and collections to be measured."""
    log_file = output_directory / f"{node_name}-%p.gc.log"
    return ["-XX:+StartAttachListener", f"-Xlog:gc,gc+phases:file={log_file}:timemillis:filecount=0"]


def get_next_sample_time(earliest_time: float) -> int:
    """All machines sample at the same Unix times, and a measurement starts and ends at one."""
    return (int(earliest_time) // SAMPLE_INTERVAL_SECONDS + 1) * SAMPLE_INTERVAL_SECONDS


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def read_fields(path: Path) -> dict[str, int]:
    """Parses the numeric `name: value` lines of a file in /proc."""
    return {name: int(value) for name, value in re.findall(r"^(\S+):\s+(\d+)", path.read_text(), re.MULTILINE)}


def measure_directory_bytes(directory: Path) -> int:
    total_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                total_bytes += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total_bytes


def read_process_ticks(directory: Path) -> dict[str, int]:
    fields = (directory / "stat").read_text().rpartition(") ")[2].split()
    return {"user": int(fields[11]), "kernel": int(fields[12])}


def read_thread(task_directory: Path) -> tuple[str, dict[str, int]]:
    """Returns a thread's name without its numbers, and its counters."""
    name, _, statistics = (task_directory / "stat").read_text().partition("(")[2].rpartition(") ")
    fields = statistics.split()
    io, status = read_fields(task_directory / "io"), read_fields(task_directory / "status")
    return re.sub(r"[-#]\d.*|-$", "", name), {
        "cpu_micros": (int(fields[11]) + int(fields[12])) * 1_000_000 // os.sysconf("SC_CLK_TCK"),
        "major_faults": int(fields[9]),
        "read_bytes": io["read_bytes"],
        "written_bytes": io["write_bytes"],
        "voluntary_switches": status["voluntary_ctxt_switches"],
        "involuntary_switches": status["nonvoluntary_ctxt_switches"],
    }


def run_attach_command(pid: int, command: str, *arguments: str) -> str:
    """Uses the JVM's attach protocol: a version, a command and exactly three arguments. Starts no second JVM."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"/tmp/.java_pid{pid}")
        connection.sendall("\0".join(["1", command, *(*arguments, "", "", "")[:3], ""]).encode())
        return connection.makefile(errors="replace").read()


def fetch_allocated_bytes(pid: int) -> dict[str, int]:
    """Returns the bytes that each thread ID has allocated, under any collector, as `jcmd Thread.print -e` does."""
    dump = run_attach_command(pid, "jcmd", "Thread.print -e")
    return {thread_id: int(size) * UNIT_BYTES[unit] for size, unit, thread_id in ALLOCATION_PATTERN.findall(dump)}


def read_sent_packets(pid: int, socket_filter: str = "") -> dict[str, int]:
    """Returns the TCP segments, pure acknowledgements included, that each socket inode of the process has sent."""
    return read_socket_counters(pid, "segs_out", socket_filter)


def read_socket_counters(pid: int, counter_name: str, socket_filter: str = "") -> dict[str, int]:
    """Returns a counter for each TCP socket inode of the process. The name and the filter are those of ss(8)."""
    targets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.add(os.readlink(descriptor))
    command = ["ss", "--tcp", "--info", "--extended", "--numeric", "--oneline", *socket_filter.split()]
    sockets = subprocess.check_output(command, text=True)
    counters = re.findall(rf" ino:(\d+) .* {counter_name}:(\d+) ", sockets)
    return {inode: int(count) for inode, count in counters if f"socket:[{inode}]" in targets}


def read_machine_ticks() -> dict[str, int]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return {"busy": sum(ticks[:3] + ticks[5:7]), "idle": ticks[3], "iowait": ticks[4], "stolen": ticks[7]}


class NodeSampler:
    """Retains the last counters of ended threads and closed sockets, so that no sum decreases."""

    def __init__(self, pid: int, data_directory: Path) -> None:
        self.pid = pid
        self.data_directory = data_directory
        self.threads: dict[str, tuple[str, dict[str, int]]] = {}
        self.allocated_bytes: dict[str, int] = {}
        self.sent_packets: dict[str, int] = {}

    def take_sample(self) -> dict[str, object]:
        for task_directory in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                self.threads[task_directory.name] = read_thread(task_directory)
        self.allocated_bytes |= fetch_allocated_bytes(self.pid)
        self.sent_packets |= read_sent_packets(self.pid)
        groups: dict[str, Counter[str]] = defaultdict(Counter)
        for thread_id, (group, counters) in self.threads.items():
            groups[group].update(counters, allocated_bytes=self.allocated_bytes.get(thread_id, 0))
        memory = read_fields(Path("/proc/meminfo"))
        return {
            "threads": groups,
            "counters": {"sent_packets": sum(self.sent_packets.values())} | read_machine_ticks(),
            "data_bytes": measure_directory_bytes(self.data_directory),
            "anonymous_bytes": read_fields(Path(f"/proc/{self.pid}/status")).get("RssAnon", 0) << 10,
            "page_cache_bytes": (memory["Active(file)"] + memory["Inactive(file)"]) << 10,
        }


def record_samples(pid: int, data_directory: Path, output_directory: Path, node_name: str) -> None:
    """Appends one line of JSON per interval until the node has exited."""
    sampler = NodeSampler(pid, data_directory)
    with (output_directory / f"{node_name}-{pid}.samples.jsonl").open("a") as output:
        while Path(f"/proc/{pid}").exists():
            sample_time = get_next_sample_time(time.time())
            sleep_until(sample_time)
            # The node may be starting or exiting. The report shows the share of the period that was sampled.
            with suppress(FileNotFoundError, ProcessLookupError, ConnectionError):
                print(json.dumps({"time": sample_time} | sampler.take_sample()), file=output, flush=True)
