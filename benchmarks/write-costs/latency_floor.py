"""Measures the latency floor: a majority write from a client through a leader to two followers, one fdatasync each."""

import os
import select
import socket
import threading
import time
from contextlib import ExitStack, suppress
from itertools import cycle
from pathlib import Path

from cluster_file import Node

MESSAGE_BYTES = 512
PROBES_PER_SECOND = 200
TIMEOUT_SECONDS = 60
LEADER, FOLLOWER = b"L", b"F"


def connect_to_node(node: Node, role: bytes) -> socket.socket:
    connection = socket.create_connection((node.host, node.floor_port), TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(role)
    return connection


def receive_message(connection: socket.socket) -> bytes:
    message = b""
    while len(message) < MESSAGE_BYTES:
        part = connection.recv(MESSAGE_BYTES - len(message))
        if not part:
            raise ConnectionResetError("the peer closed a latency floor connection")
        message += part
    return message


def wait_for_follower(followers: list[socket.socket], message: bytes) -> None:
    """Returns once one follower has echoed `message`, discarding the late echoes of earlier messages."""
    while message not in [receive_message(ready) for ready in select.select(followers, [], [])[0]]:
        pass


def serve_connection(connection: socket.socket, peers: list[Node], descriptor: int) -> None:
    with connection, ExitStack() as stack, suppress(ConnectionError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        is_leader = connection.recv(1) == LEADER
        followers = []
        for peer in peers if is_leader else []:
            with suppress(ConnectionError):
                followers.append(stack.enter_context(connect_to_node(peer, FOLLOWER)))
        while followers or not is_leader:
            message = receive_message(connection)
            for follower in followers:
                follower.sendall(message)
            os.pwrite(descriptor, message, 0)
            os.fdatasync(descriptor)
            if followers:
                wait_for_follower(followers, message)
            connection.sendall(message)


def serve_probes(listen_host: str, node: Node, peers: list[Node], log_file: Path) -> None:
    """Runs until the process ends. `log_file` must be on the disk of the node's write-ahead log."""
    descriptor = os.open(log_file, os.O_WRONLY | os.O_CREAT, 0o600)
    with socket.create_server((listen_host, node.floor_port)) as listener:
        while True:
            arguments = (listener.accept()[0], peers, descriptor)
            threading.Thread(target=serve_connection, args=arguments, daemon=True).start()


def measure_floor(nodes: list[Node], end_time: float) -> list[float]:
    """Returns the latencies in milliseconds of probes that each node leads in turn until the Unix time `end_time`.

    A stopped node is skipped until it returns.
    """
    latencies_millis = []
    connections: dict[Node, socket.socket] = {}
    leaders = cycle(nodes)
    with ExitStack() as stack:
        while time.time() < end_time:
            leader, start_seconds = next(leaders), time.perf_counter()
            try:
                if leader in connections:
                    latencies_millis.append(time_probe(connections[leader]))
                else:
                    connections[leader] = stack.enter_context(connect_to_node(leader, LEADER))
            except ConnectionError:
                connections.pop(leader, None)
            time.sleep(max(0.0, start_seconds + 1 / PROBES_PER_SECOND - time.perf_counter()))
    return latencies_millis


def time_probe(leader: socket.socket) -> float:
    message, start_seconds = os.urandom(MESSAGE_BYTES), time.perf_counter()
    leader.sendall(message)
    receive_message(leader)
    return round((time.perf_counter() - start_seconds) * 1e3, 3)
