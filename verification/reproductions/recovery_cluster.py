"""Drives a cluster of `twinsite up` through its command line and HTTP API."""

import argparse
import base64
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

SITES = ("east", "west")
EAST_NODES = ("east-1", "east-2", "east-3")
WEST_NODES = ("west-1", "west-2", "west-3")
START_TIME = time.monotonic()


class HarnessError(Exception):
    """A step of the scenario failed, so the run proves nothing."""


def log(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def require(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require(time.monotonic() < deadline, f"timed out: condition={description}, timeout_s={timeout_s}")
        time.sleep(0.2)


def run_scenario(scenario: Callable[[argparse.Namespace], bool], needs_old_launcher: bool = False) -> None:
    """Exits with 1 if scenario reports the bug, 0 if it does not, and 2 if a step failed."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("launcher", type=os.path.abspath, help="path of bin/twinsite")
    parser.add_argument("base_port", type=int)
    if needs_old_launcher:
        parser.add_argument("old_launcher", type=os.path.abspath, help="path of an earlier release's bin/twinsite")
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = scenario(arguments)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
    log("BUG" if has_bug else "OK")
    sys.exit(int(has_bug))


class Cluster:
    def __init__(
        self, launcher: str, base_port: int, partition_count: int = 16, heap: str = "384MiB", **tuning: str
    ) -> None:
        self.launcher = launcher
        self.base_port = base_port
        self.root = Path(tempfile.mkdtemp(prefix="twinsite-test-"))
        self.directory = self.root / "cluster"
        self.environment = {**os.environ, "TWINSITE_DIRECTORY": str(self.directory)}
        self.authorization = ""
        self.up_arguments = [
            f"--base-port={base_port}",
            f"--partitions={partition_count}",
            "--shards=1",
            f"--heap={heap}",
            "--jvm-option=-XX:ActiveProcessorCount=2",
        ]
        tuning = {"wal_size": "64MiB", "wal_segment_size": "16MiB", "cache_size": "64MiB", **tuning}
        self.up_arguments += [f"--set={key}={value}" for key, value in tuning.items()]

    def __enter__(self) -> Self:
        try:
            self.run_command("up", "--detach", *self.up_arguments)
        except BaseException:
            self.__exit__()
            raise
        config = json.loads((self.directory / "cluster.json").read_text())
        self.authorization = "Basic " + base64.b64encode(f"{config['username']}:{config['password']}".encode()).decode()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_nodes(*(path.stem for path in (self.directory / "run").glob("*.json")), signal_number=signal.SIGKILL)
        if "LOG_DIRECTORY" in os.environ:
            shutil.copytree(self.directory / "logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def run_command(self, *arguments: object, check: bool = True, launcher: str | None = None) -> tuple[int, str]:
        """Returns the exit status and both output streams."""
        result = subprocess.run(
            [launcher or self.launcher, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=self.environment,
            cwd=self.root,
            timeout=240,
            check=False,
        )
        output = result.stdout.decode(errors="replace").strip()
        require(not check or result.returncode == 0, f"command failed: arguments={arguments}, output={output[-900:]}")
        return result.returncode, output

    def find_process_id(self, name: str) -> int | None:
        try:
            process_id = json.loads((self.directory / "run" / f"{name}.json").read_text())["pid"]
            return process_id if self.root.name in Path(f"/proc/{process_id}/cmdline").read_text() else None
        except (OSError, ValueError):
            return None

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        process_ids = [process_id for process_id in map(self.find_process_id, names) if process_id]
        for process_id in process_ids:
            os.kill(process_id, signal_number)

        def has_exited(process_id: int) -> bool:
            try:
                return len(os.listdir(f"/proc/{process_id}/task")) <= 1
            except OSError:
                return True

        wait_until(lambda: all(map(has_exited, process_ids)), 70, f"exit of {names}")

    def start_nodes(self, *names: str, launcher: str | None = None) -> None:
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(lambda name: self.run_command("node", "start", name, launcher=launcher), names))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def wipe_disks(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    def copy_disks(self, *names: str, label: str = "copy") -> None:
        for name in names:
            subprocess.run(["cp", "-a", self.get_data_directory(name), self.root / f"{name}-{label}"], check=True)

    def restore_disks(self, *names: str, label: str = "copy") -> None:
        self.wipe_disks(*names)
        for name in names:
            subprocess.run(["cp", "-a", self.root / f"{name}-{label}", self.get_data_directory(name)], check=True)

    def send_request(
        self,
        name: str,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 45,
    ) -> tuple[int, bytes]:
        """Returns the status and the body. The status is 0 if the connection failed."""
        site, number = name.split("-")
        port = self.base_port + ((int(number) - 1) * 2 + SITES.index(site)) * 5 + 1
        connection = http.client.HTTPConnection(f"127.0.0.{number}", port, timeout=timeout_s)
        all_headers = {"Authorization": self.authorization, "Content-Type": "application/json", **(headers or {})}
        try:
            connection.request(method, path, body, all_headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def fetch_json(
        self, name: str, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
    ) -> Any:
        status, response = self.send_request(name, method, path, body, headers)
        require(200 <= status < 300, f"{method} {path} failed: node={name}, status={status}, body={response[:300]!r}")
        return json.loads(response) if response else {}

    def put_document(self, name: str, key: str, value: object) -> Any:
        return self.fetch_json(name, "PUT", f"/v1/documents/{key}", json.dumps(value).encode())

    def get_document(self, name: str, key: str) -> Any:
        """Returns the parsed body, or the status if that is not 200."""
        status, body = self.send_request(name, "GET", f"/v1/documents/{key}")
        return json.loads(body) if status == 200 else status

    def list_alerts(self, name: str) -> list[str]:
        status, body = self.send_request(name, "GET", "/v1/status", timeout_s=10)
        if status != 200:
            return [f"status request failed: status={status}"]
        # Other programs may fill the same file system.
        alerts = [alert for alert in json.loads(body)["alerts"] if alert["cause"] != "disk_low"]
        return [f"{alert['site']} {alert['cause']}: {alert['message']}" for alert in alerts]

    def wait_until_healthy(self, name: str = "east-1", timeout_s: float = 90) -> None:
        try:
            wait_until(lambda: not self.list_alerts(name), timeout_s, "no alerts")
        except HarnessError as error:
            raise HarnessError(f"alerts remain: alerts={self.list_alerts(name)}") from error

    def read_cluster_version(self, name: str) -> int:
        lines = (self.get_data_directory(name) / "identity.properties").read_text().splitlines()
        return next(int(line.split("=")[1]) for line in lines if line.startswith("format_version"))

    def list_conflicts(self, name: str) -> list[Any]:
        records: list[Any] = []
        query = {"limit": "500", "scope": "all"}
        while True:
            page = self.fetch_json(name, "GET", "/v1/conflicts?" + urllib.parse.urlencode(query))
            records += page["conflicts"]
            if not page["next_cursor"]:
                return records
            query["cursor"] = page["next_cursor"]
