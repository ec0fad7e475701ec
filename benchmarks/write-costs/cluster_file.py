"""Reads cluster.json, which `twinsite up` and `twinsite init` generate."""

import json
from dataclasses import dataclass
from pathlib import Path

# `up` uses the 30 ports from the first node's KV port.
FLOOR_PORT_OFFSET = 30


@dataclass(frozen=True)
class Node:
    name: str
    site: str
    host: str
    kv_port: int
    http_url: str

    @property
    def floor_port(self) -> int:
        return self.kv_port + FLOOR_PORT_OFFSET


@dataclass(frozen=True)
class Cluster:
    nodes: list[Node]
    username: str
    password: str
    ca_file: Path | None

    def get_node(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def find_site_peers(self, node: Node) -> list[Node]:
        return [peer for peer in self.nodes if peer.site == node.site and peer != node]


def read_cluster(directory: Path) -> Cluster:
    document = json.loads((directory / "cluster.json").read_text())
    nodes = []
    for site in document["sites"]:
        for node in site["nodes"]:
            host, kv_port = node["kv_address"].rsplit(":", 1)
            nodes.append(Node(node["name"], site["name"], host, int(kv_port), node["http_url"]))
    ca_file = directory / document["ca_file"] if "ca_file" in document else None
    return Cluster(nodes, document["username"], document["password"], ca_file)
