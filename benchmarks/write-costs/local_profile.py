"""Measures the costs of a write on one machine. Each step applies one load to the same warm cluster."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from load_client import AGING_WRITES_PER_DOCUMENT, preload_documents
from local_steps import SATURATION_RATE, Step, format_result, parse_rate, run_step
from production_profile import (
    PRODUCTION_RATE,
    check_free_space,
    list_up_options,
    run_production,
)
from write_costs import (
    DEFAULT_LAUNCHER,
    PRODUCTION_KEY_COUNT,
    add_repeated_option,
    parse_path,
)

# The defaults of the options that differ between the profiles.
PROFILES: dict[str, dict[str, object]] = {
    "uniform": {},
    "default": {"partitions": 1024, "keys": 100_000, "zipf": "0.99", "import_delay": "1s"},
    "production": {"keys": PRODUCTION_KEY_COUNT, "steps": [PRODUCTION_RATE], "warmup": 40, "duration": 90},
}


def parse_options() -> Namespace:
    parser = ArgumentParser(prog="profile.sh", description=__doc__, formatter_class=ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "steps",
        nargs="*",
        metavar="STEP",
        default=[SATURATION_RATE],
        type=parse_rate,
        help=f"writes per second of both sites together, `{SATURATION_RATE}` for saturation, "
        f"or `{SATURATION_RATE}:N` for N writes in flight per site",
    )
    parser.add_argument("--launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="bin/twinsite of the servers")
    parser.add_argument("--client-launcher", type=parse_path, default=DEFAULT_LAUNCHER, help="runs bench")
    parser.add_argument("--profile", choices=PROFILES, default="uniform", help=f"changes defaults: {PROFILES}")
    parser.add_argument("--mix", default="standard", help="of `twinsite bench`")
    parser.add_argument("--keys", type=int, default=500_000, help="own keys per site")
    parser.add_argument("--zipf", default="0", help="skew of the keys; 0 is uniform")
    parser.add_argument("--partitions", type=int, default=64, help="partition count")
    parser.add_argument("--import-delay", default="0s", help="of `twinsite bench`")
    parser.add_argument(
        "--aging",
        type=float,
        default=AGING_WRITES_PER_DOCUMENT,
        help="writes per document before the production profile's steps",
    )
    parser.add_argument("--nodes-per-site", type=int, default=3, help="each uses 5 ports")
    parser.add_argument("--shards", type=int, default=2, help="per node")
    parser.add_argument("--heap", default="2GiB", help="per node")
    parser.add_argument("--concurrency", type=int, default=2048, help="writes in flight per site at saturation")
    parser.add_argument("--threads", type=int, default=4, help="generator threads")
    parser.add_argument("--warmup", type=int, default=25, help="seconds before the first step")
    parser.add_argument("--step-warmup", type=int, default=6, help="seconds before each later step")
    parser.add_argument("--start-delay", type=int, default=8, help="seconds that bench may take to start")
    parser.add_argument("--duration", type=int, default=15, help="measured seconds of each step")
    parser.add_argument("--base-port", type=int, default=12_000, help="of `twinsite up`")
    parser.add_argument("--directory", type=parse_path, help="parent of the temporary data directory")
    parser.add_argument("--node-cpus", default="0-11", help="CPU list; empty for no pinning")
    parser.add_argument("--link-cpus", default="12-13", help="CPU list; empty for no pinning")
    parser.add_argument("--client-cpus", default=f"14-{(os.cpu_count() or 1) - 1}", help="CPU list; likewise")
    parser.add_argument("--output", type=parse_path, help="receives logs, reports, all counters and profiles")
    parser.add_argument("--async-profiler", type=parse_path, metavar="LIBRARY", help="profiles the measured periods")
    parser.add_argument("--profiler-options", default="event=ctimer,interval=2ms", help="such as event=alloc,total")
    add_repeated_option(parser, "--jvm-option", "the nodes' JVMs")
    add_repeated_option(parser, "--up-option", "`twinsite up`")
    add_repeated_option(parser, "--bench-option", "`twinsite bench`")
    parser.set_defaults(client_count=1, client_index=0)
    parser.set_defaults(**PROFILES[parser.parse_args().profile])
    options = parser.parse_args()
    if options.async_profiler and not options.output:
        parser.error("--async-profiler needs --output")
    return options


def start_cluster(options: Namespace, directory: Path) -> None:
    command = [
        *(options.launcher, "up", "--detach", "--json", f"--directory={directory}", f"--heap={options.heap}"),
        *(f"--base-port={options.base_port}", f"--nodes-per-site={options.nodes_per_site}"),
        *(f"--partitions={options.partitions}", f"--shards={options.shards}", *options.up_option),
        *([f"--node-cpus={options.node_cpus}"] if options.node_cpus else []),
        *([f"--link-cpus={options.link_cpus}"] if options.link_cpus else []),
        *(f"--jvm-option={option}" for option in ["-XX:+StartAttachListener", *options.jvm_option]),
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def run_warm_steps(options: Namespace, directory: Path) -> Iterator[tuple[dict[str, Any], list[str]]]:
    for index, rate in enumerate(options.steps):
        warmup_seconds = options.step_warmup if index else options.warmup
        step = Step(f"{index + 1}-{rate}", rate, options.mix, warmup_seconds, options.duration)
        yield run_step(options, directory, step), []


def run_profile(options: Namespace) -> bool:
    # A cache that exists for only one of two compared builds would shorten only its warm-up.
    subprocess.run([options.client_launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds a checkout.
    is_production = options.profile == "production"
    lines = ["Costs are per acknowledged write, over all nodes:"]
    has_violations = False
    with ExitStack() as cleanup:
        if options.directory:
            options.directory.mkdir(parents=True, exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix="twinsite-profile-", dir=options.directory))
        cleanup.callback(shutil.rmtree, directory)
        if is_production:
            check_free_space(options, directory)
            options.up_option += list_up_options(options)
        if options.output:
            options.output.mkdir(parents=True, exist_ok=True)
            (directory / "logs").mkdir()
            cleanup.callback(shutil.copytree, directory / "logs", options.output / "logs", dirs_exist_ok=True)
        cleanup.callback(subprocess.run, [options.launcher, "down", f"--directory={directory}"], stdout=sys.stderr)
        start_cluster(options, directory)
        os.environ["TWINSITE_SKIP_BUILD"] = "1"
        if options.client_cpus:
            command = ["taskset", "--cpu-list", "--pid", options.client_cpus, str(os.getpid())]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        preload_documents(options, directory)
        for result, details in (run_production if is_production else run_warm_steps)(options, directory):
            check = result["bench"]["check"]
            print(*check["violations"], format_result(result), *details, sep="\n", file=sys.stderr)
            lines += [format_result(result), *details]
            has_violations |= bool(check["violation_counts"])
    print(*lines, sep="\n")
    return not has_violations


if __name__ == "__main__":
    # An exception runs the clean-up, which stops the child processes.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    sys.exit(0 if run_profile(parse_options()) else 1)
