#!/usr/bin/env python3
"""Measures the costs of an acknowledged write, and its latency against the floor. See docs/performance.md."""

import argparse
import signal
import sys
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from pathlib import Path

from cluster_roles import prepare_cluster, run_local, run_node
from cost_report import report_runs
from load_client import (
    AGING_WRITES_PER_DOCUMENT,
    ZIPF_EXPONENTS,
    age_documents,
    preload_documents,
    run_load,
    wait_until_serving,
)
from node_sampler import SAMPLE_INTERVAL_SECONDS

DEFAULT_LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "twinsite"
# With the shared and the locked keys, 16.85 million documents.
PRODUCTION_KEY_COUNT = 8_000_000


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_duration(text: str) -> int:
    if int(text) <= 0 or int(text) % SAMPLE_INTERVAL_SECONDS:
        raise argparse.ArgumentTypeError(f"must be a positive multiple of {SAMPLE_INTERVAL_SECONDS}: value={text}")
    return int(text)


def parse_setting(text: str) -> tuple[str, str | bool]:
    key, value = text.split("=", 1)
    return key, {"true": True, "false": False}.get(value, value)


def add_repeated_option(parser: ArgumentParser, name: str, target: str) -> None:
    parser.add_argument(name, action="append", default=[], metavar="=OPTION", help=f"extra option of {target}")


def add_client_options(parser: ArgumentParser, key_count: int, thread_count: int) -> None:
    parser.add_argument("--keys", type=int, default=key_count, help="own keys per site")
    parser.add_argument("--threads", type=int, default=thread_count, help="generator threads")
    parser.add_argument("--client-launcher", type=parse_path, help="runs bench and its importers instead of --launcher")
    add_repeated_option(parser, "--bench-option", "`twinsite bench`")


def add_load_options(parser: ArgumentParser, rate: int, warmup_seconds: int, duration_seconds: int) -> None:
    parser.add_argument("--name", default="run", help="names the run's files")
    parser.add_argument("--distribution", choices=ZIPF_EXPONENTS, default="uniform", help="of the keys")
    parser.add_argument("--rate", type=int, default=rate, help="writes per second per site")
    parser.add_argument("--concurrency", type=int, help="measure saturation instead, with N writes in flight per site")
    parser.add_argument(
        "--importers", action=argparse.BooleanOptionalAction, default=True, help="run an importer at each site"
    )
    parser.add_argument("--warmup", type=int, default=warmup_seconds, help="seconds")
    parser.add_argument("--duration", type=parse_duration, default=duration_seconds, help="seconds")


def add_remote_client_options(parser: ArgumentParser) -> None:
    parser.add_argument("cluster", type=parse_path, help="the directory from `prepare`")
    parser.add_argument("--client-count", type=int, default=1, help="must be the same for the preload and the loads")
    parser.add_argument("--client-index", type=int, default=0, help="from 0")
    add_client_options(parser, PRODUCTION_KEY_COUNT, thread_count=4)


def run_preload(options: Namespace) -> bool:
    wait_until_serving(options.launcher, options.cluster)
    preload_documents(options, options.cluster)
    age_documents(options, options.cluster, "--zipf=0")
    return True


def run_client(options: Namespace) -> bool:
    if options.client_count > 1 and options.start_at is None:
        raise SystemExit(f"--client-count needs --start-at: client_count={options.client_count}")
    options.output.mkdir(parents=True, exist_ok=True)
    wait_until_serving(options.launcher, options.cluster)
    run_load(options, options.cluster, options.output, on_measured=lambda: None)
    return True


def run_report(options: Namespace) -> bool:
    return report_runs(options.directory, options.launcher, options.name, options.healed_at)


def create_parser() -> ArgumentParser:
    parser = ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, function: Callable[[Namespace], bool], summary: str) -> ArgumentParser:
        command = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.add_argument(
            "--launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="bin/twinsite of any release"
        )
        command.set_defaults(function=function)
        return command

    local = add_command("local", run_local, "measure a temporary cluster on this machine")
    add_client_options(local, key_count=300_000, thread_count=2)
    add_load_options(local, rate=4_000, warmup_seconds=20, duration_seconds=30)
    local.add_argument("--cold", action="store_true", help="evict the segments' pages within 2 s; needs CAP_SYS_NICE")
    local.add_argument("--output", type=parse_path, help="directory of the results; temporary if omitted")
    local.add_argument("--base-port", type=int, help="first of 60 ports; a free range if omitted")
    local.add_argument("--partitions", type=int, default=64, help="partition count")
    local.add_argument("--shards", type=int, default=2, help="per node")
    local.add_argument("--heap", default="1GiB", help="per node")
    add_repeated_option(local, "--jvm-option", "the nodes' JVMs")
    add_repeated_option(local, "--up-option", "`twinsite up`")
    local.set_defaults(client_count=1, client_index=0, start_at=None)

    prepare = add_command("prepare", prepare_cluster, "generate the configuration and secrets for the machines")
    prepare.add_argument("cluster", type=parse_path, help="directory to create; every machine needs it at this path")
    prepare.add_argument("hosts", nargs="+", metavar="host", help="of each node of east, then of as many of west")
    prepare.add_argument("--base-port", type=int, default=12_000, help="a node uses this port, +1, +2 and +30")
    prepare.add_argument("--partitions", type=int, default=64, help="partition count")
    prepare.add_argument("--shards", type=int, default=4, help="per node")

    node = add_command("node", run_node, "run and sample one node until SIGTERM")
    node.add_argument("cluster", type=parse_path, help="the directory from `prepare`")
    node.add_argument("index", type=int, help="of this machine among the hosts")
    node.add_argument("directory", type=parse_path, help="holds the data; a later start reuses it")
    node.add_argument("output", type=parse_path, help="receives the samples and the collector's log")
    node.add_argument("--cold", action="store_true", help="occupy this machine's memory to limit its page cache")
    node.add_argument("--page-cache-mib", type=int, help="the limit of --cold; a sixth of the data if omitted")
    node.add_argument("--shards", type=int, help="replaces the count from `prepare`")
    node.add_argument("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE", help="tuning key")
    add_repeated_option(node, "--jvm-option", "the node's JVM")

    preload = add_command("preload", run_preload, "write every document, and then more until cleaning is steady")
    add_remote_client_options(preload)
    preload.add_argument("--aging", type=float, default=AGING_WRITES_PER_DOCUMENT, help="writes per document")

    client = add_command("client", run_client, "apply one load to the preloaded documents, and probe the floor")
    add_remote_client_options(client)
    client.add_argument("output", type=parse_path, help="receives the run's files")
    client.add_argument("--start-at", type=int, help="Unix time of the warm-up's start; the same for all clients")
    add_load_options(client, rate=18_750, warmup_seconds=90, duration_seconds=120)

    report = add_command("report", run_report, "print the runs in a directory that holds all machines' output")
    report.add_argument("directory", type=parse_path)
    report.add_argument("--name", default="*", help="glob pattern of the runs")
    report.add_argument("--healed-at", type=float, help="Unix time at which a link cut ended, to time its replay")
    return parser


if __name__ == "__main__":
    # An exception runs the clean-up, which stops the child processes.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    arguments = create_parser().parse_args()
    sys.exit(0 if arguments.function(arguments) else 1)
