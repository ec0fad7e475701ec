"""Starts nodes together with their sampler and latency floor server, on one machine or on one machine each."""

import json
import multiprocessing
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
from argparse import Namespace
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing.process import BaseProcess
from pathlib import Path

from cluster_file import FLOOR_PORT_OFFSET, read_cluster
from cold_data import evict_segments, limit_page_cache
from cost_report import report_runs
from latency_floor import serve_probes
from load_client import preload_documents, run_load, wait_until_serving
from machine_sampler import record_machine
from node_sampler import get_jvm_options, record_samples

RACK_COUNT = 3
PORT_COUNT = 2 * FLOOR_PORT_OFFSET
BASE_PORTS = range(20_000, 32_000, PORT_COUNT)
# The WAL is recycled, and so in its steady state, by the end of the preload.
LOCAL_UP_OPTIONS = ["--set=wal_size=256MiB", "--jvm-option=-XX:ActiveProcessorCount=2"]


class Workers(ExitStack):
    """Background processes that end with the block. They share no interpreter lock with the latency floor."""

    def start_worker(self, function: Callable[..., None], *arguments: object) -> None:
        process = multiprocessing.get_context("fork").Process(target=function, args=arguments, name=function.__name__)
        process.start()
        self.callback(stop_worker, process)

    def observe_node(self, cluster_directory: Path, node_directory: Path, pid: int, output_directory: Path) -> None:
        cluster = read_cluster(cluster_directory)
        node = cluster.get_node(node_directory.name)
        listen_host = json.loads((node_directory / "node.json").read_text())["listen_host"]
        self.start_worker(serve_probes, listen_host, node, cluster.find_followers(node), node_directory / "floor.log")
        self.start_worker(record_samples, pid, node_directory / "data", output_directory, node.name)


def stop_worker(process: BaseProcess) -> None:
    exit_code = process.exitcode
    process.kill()
    process.join()
    if exit_code:
        raise SystemExit(f"a worker failed, so the figures are invalid: name={process.name}, exit_code={exit_code}")


def find_base_port() -> int:
    for base_port in random.sample(BASE_PORTS, len(BASE_PORTS)):
        try:
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
        except OSError:
            continue
    raise SystemExit(f"no free ports were found: port_count={PORT_COUNT}, base_ports={BASE_PORTS}")


def run_local(options: Namespace) -> bool:
    output_directory = options.output or Path(tempfile.mkdtemp(prefix="write-costs-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=output_directory))
    jvm_options = get_jvm_options(output_directory, "node") + options.jvm_option
    with Workers() as workers, Workers() as evictors:
        workers.callback(shutil.rmtree, directory)
        workers.callback(shutil.copytree, directory / "logs", output_directory / "logs", dirs_exist_ok=True)
        workers.callback(subprocess.run, [options.launcher, "down", f"--directory={directory}"], stdout=sys.stderr)
        (directory / "logs").mkdir()
        command = [
            *(options.launcher, "up", "--detach", "--json", f"--directory={directory}", *LOCAL_UP_OPTIONS),
            *(f"--base-port={options.base_port or find_base_port()}", f"--heap={options.heap}", *options.up_option),
            *(f"--partitions={options.partitions}", f"--shards={options.shards}"),
            *(f"--jvm-option={option}" for option in jvm_options),
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        os.environ["TWINSITE_SKIP_BUILD"] = "1"
        preload_documents(options, directory)
        for name in (node.name for node in read_cluster(directory).nodes):
            pid = json.loads((directory / "run" / f"{name}.json").read_text())["pid"]
            workers.observe_node(directory, directory / name, pid, output_directory)
            if options.cold:
                evictors.start_worker(evict_segments, pid)
        run_load(options, directory, output_directory, on_measured=evictors.close)
    print(f"Logs, samples and the report as JSON: {output_directory}", file=sys.stderr)
    return report_runs(output_directory, options.launcher, options.name, heal_time=None)


def prepare_cluster(options: Namespace) -> bool:
    if len(options.hosts) % 2:
        raise SystemExit(f"both sites need the same number of hosts: host_count={len(options.hosts)}")
    names = [f"{site}-{index + 1}" for site in ("east", "west") for index in range(len(options.hosts) // 2)]
    nodes = [
        {"name": name, "host": host, "kv_port": options.base_port, "rack": f"rack-{index % RACK_COUNT + 1}"}
        for index, (name, host) in enumerate(zip(names, options.hosts, strict=True))
    ]
    inventory = {
        "partition_count": options.partitions,
        "shard_count": options.shards,
        "tls": True,
        "nodes": nodes,
    }
    options.cluster.mkdir(parents=True, exist_ok=True)
    inventory_file = options.cluster / "inventory.json"
    inventory_file.write_text(json.dumps(inventory))
    return subprocess.call([options.launcher, "init", inventory_file, f"--directory={options.cluster}"]) == 0


def install_configuration(options: Namespace, node_directory: Path) -> Path:
    shutil.copytree(options.cluster / node_directory.name, node_directory, dirs_exist_ok=True)
    configuration_file = node_directory / "node.json"
    configuration = json.loads(configuration_file.read_text()) | {"data_directory": "data"}
    if options.shards:
        configuration["shard_count"] = options.shards
    configuration["tuning"] = configuration.get("tuning", {}) | dict(options.set)
    configuration_file.write_text(json.dumps(configuration))
    return configuration_file


def run_node(options: Namespace) -> bool:
    cluster = read_cluster(options.cluster)
    node = cluster.nodes[options.index]
    name = node.name
    node_directory = options.directory / name
    options.output.mkdir(parents=True, exist_ok=True)
    command = [options.launcher, "server", "--config", install_configuration(options, node_directory)]
    jvm_options = " ".join(get_jvm_options(options.output, name) + options.jvm_option)
    environment = os.environ | {"TWINSITE_JAVA_OPTIONS": jvm_options}
    with subprocess.Popen(command, env=environment) as server, Workers() as workers:
        workers.callback(server.terminate)
        workers.observe_node(options.cluster, node_directory, server.pid, options.output)
        workers.start_worker(record_machine, server.pid, cluster, node, node_directory, options.output)
        if options.cold:
            # A starting node takes its memory faster than the balloon would yield it.
            wait_until_serving(options.launcher, options.cluster)
            page_cache_bytes = options.page_cache_mib and options.page_cache_mib << 20
            workers.start_worker(limit_page_cache, node_directory / "data", page_cache_bytes)
        return server.wait() == 0
