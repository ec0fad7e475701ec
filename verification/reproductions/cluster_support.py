"""Starts a two-site cluster with `twinsite up`, and provides HTTP and KV clients for it."""

import argparse
import base64
import hashlib
import hmac
import http.client
import json
import os
import secrets
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NO_RESPONSE = -1


@dataclass
class HttpResponse:
    status: int
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


class Cluster:
    def __init__(self, launcher: str, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        self.connections = threading.local()
        self.password = ""
        self.nodes: dict[str, dict[str, str]] = {}

    def run_command(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        environment = {**os.environ, "TWINSITE_DIRECTORY": str(self.directory)}
        result = subprocess.run(
            [self.launcher, *arguments], capture_output=True, text=True, env=environment, check=False
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"command failed: arguments={arguments}, output={result.stdout}{result.stderr}")
        return result

    def load_configuration(self) -> None:
        configuration = json.loads((self.directory / "cluster.json").read_text())
        self.password = configuration["password"]
        self.nodes = {node["name"]: node for site in configuration["sites"] for node in site["nodes"]}

    def send_request(
        self,
        node: str,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 70,
    ) -> HttpResponse:
        """Sends the request once. The status is NO_RESPONSE after a connection error or a timeout."""
        pool: dict[str, http.client.HTTPConnection] = self.connections.__dict__
        connection = pool.pop(node, None) or http.client.HTTPConnection(
            self.nodes[node]["http_url"].removeprefix("http://"), timeout=timeout_s
        )
        credentials = base64.b64encode(f"admin:{self.password}".encode()).decode()
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(method, path, body, {"Authorization": f"Basic {credentials}", **(headers or {})})
            response = connection.getresponse()
            result = HttpResponse(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return HttpResponse(NO_RESPONSE, repr(error).encode())
        pool[node] = connection
        return result

    def require_success(
        self, node: str, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
    ) -> HttpResponse:
        """Repeats the request for 60 s while it is refused without effect."""
        deadline = time.monotonic() + 60
        while (response := self.send_request(node, method, path, body, headers)).status == 503:
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        if not 200 <= response.status < 300:
            raise RuntimeError(f"request failed: path={path}, status={response.status}, body={response.body[:300]!r}")
        return response

    def lock_document(self, node: str, key: str, ttl_s: int = 30) -> str:
        return str(self.require_success(node, "POST", f"/v1/documents/{key}/lock?ttl={ttl_s}s").parse_json()["token"])

    def find_log_lines(self, text: str) -> list[str]:
        return [
            f"{path.name}: {line[:300]}"
            for path in sorted((self.directory / "logs").iterdir())
            for line in path.read_text(errors="replace").splitlines()
            if text in line
        ]


@dataclass
class KvResponse:
    status: int
    opaque: int
    cas: int
    value: bytes


class KvConnection:
    def __init__(self, cluster: Cluster, node: str, partition_count: int) -> None:
        host, port = cluster.nodes[node]["kv_address"].split(":")
        self.partition_count = partition_count
        self.socket = socket.create_connection((host, int(port)))
        self.reader = self.socket.makefile("rb")
        self.execute_request(0x1F, b"test", value=struct.pack(">5H", 0x04, 0x06, 0x07, 0x08, 0x0E))
        first_message = "n=admin,r=" + secrets.token_hex(12)
        challenge = self.execute_request(0x21, b"SCRAM-SHA512", value=f"n,,{first_message}".encode()).value.decode()
        fields = dict(field.split("=", 1) for field in challenge.split(","))
        salted = hashlib.pbkdf2_hmac(
            "sha512", cluster.password.encode(), base64.b64decode(fields["s"]), int(fields["i"])
        )
        client_key, final_message = hmac.digest(salted, b"Client Key", "sha512"), "c=biws,r=" + fields["r"]
        transcript = f"{first_message},{challenge},{final_message}".encode()
        signature = hmac.digest(hashlib.sha512(client_key).digest(), transcript, "sha512")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(client_key, signature, strict=True)))
        self.execute_request(0x22, b"SCRAM-SHA512", value=f"{final_message},p=".encode() + proof)
        if (status := self.execute_request(0x89, b"shipments").status) != 0:
            raise RuntimeError(f"bucket selection failed: node={node}, status={status}")

    def encode_request(
        self, opcode: int, key: bytes = b"", extras: bytes = b"", value: bytes = b"", cas: int = 0, opaque: int = 0
    ) -> bytes:
        partition = get_partition(key, self.partition_count)
        length = len(extras) + len(key) + len(value)
        header = struct.pack(">BBHBBHIIQ", 0x80, opcode, len(key), len(extras), 0, partition, length, opaque, cas)
        return header + extras + key + value

    def read_response(self) -> KvResponse:
        _, _, key_length, extras_length, _, status, length, opaque, cas = struct.unpack(
            ">BBHBBHIIQ", self.reader.read(24)
        )
        return KvResponse(status, opaque, cas, self.reader.read(length)[extras_length + key_length :])

    def execute_request(
        self, opcode: int, key: bytes = b"", extras: bytes = b"", value: bytes = b"", cas: int = 0
    ) -> KvResponse:
        self.socket.sendall(self.encode_request(opcode, key, extras, value, cas))
        return self.read_response()


def get_partition(key: bytes, partition_count: int) -> int:
    return ((zlib.crc32(key) >> 16) & 0x7FFF) % partition_count


def wait_until(predicate: Callable[[], bool], timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition was not met: condition={description}, timeout_s={timeout_s}")
        time.sleep(0.1)


@contextmanager
def start_cluster(arguments: argparse.Namespace, up_options: Sequence[str]) -> Iterator[Cluster]:
    cluster = Cluster(arguments.launcher, Path(tempfile.mkdtemp(prefix="twinsite-")))
    try:
        cluster.run_command("up", "--detach", "--base-port", str(arguments.base_port), *up_options)
        cluster.load_configuration()
        yield cluster
    finally:
        cluster.run_command("down", check=False)
        if arguments.log_directory:
            shutil.copytree(cluster.directory / "logs", arguments.log_directory, dirs_exist_ok=True)
        shutil.rmtree(cluster.directory, ignore_errors=True)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("launcher", help="path of bin/twinsite")
    parser.add_argument("base_port", type=int)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--log-directory", help="receives the logs of the nodes")
    return parser


def run_script(detect_bug: Callable[[], bool]) -> None:
    """Exits with 1 if the bug shows, 0 if it does not, and 2 if the harness fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = detect_bug()
    except (OSError, RuntimeError, ValueError, KeyError, struct.error):
        traceback.print_exc()
        sys.exit(2)
    print("RESULT:", "bug" if has_bug else "no bug")
    sys.exit(1 if has_bug else 0)
