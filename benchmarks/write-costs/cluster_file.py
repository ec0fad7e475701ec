"""Reads cluster.json, which `twinsite up` and `twinsite init` generate, and the metrics of its nodes."""

import base64
import json
import ssl
import urllib.request
from dataclasses import dataclass
from pathlib import Path

# `up` uses the 30 ports from the first node's KV port.
FLOOR_PORT_OFFSET = 30
SCRAPE_TIMEOUT_SECONDS = 120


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

    def find_followers(self, node: Node) -> list[Node]:
        """Returns the next two nodes of the site, which are in the other racks."""
        site_nodes = [peer for peer in self.nodes if peer.site == node.site]
        return [site_nodes[(site_nodes.index(node) + distance) % len(site_nodes)] for distance in (1, 2)]


def read_cluster(directory: Path) -> Cluster:
    document = json.loads((directory / "cluster.json").read_text())
    nodes = []
    for site in document["sites"]:
        for node in site["nodes"]:
            host, kv_port = node["kv_address"].rsplit(":", 1)
            nodes.append(Node(node["name"], site["name"], host, int(kv_port), node["http_url"]))
    ca_file = directory / document["ca_file"] if "ca_file" in document else None
    return Cluster(nodes, document["username"], document["password"], ca_file)


def fetch_metrics(cluster: Cluster, node: Node, timeout_seconds: float = SCRAPE_TIMEOUT_SECONDS) -> str:
    credentials = base64.b64encode(f"{cluster.username}:{cluster.password}".encode()).decode()
    context = ssl.create_default_context(cafile=cluster.ca_file)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    opener.addheaders = [("Authorization", f"Basic {credentials}")]
    with opener.open(f"{node.http_url}/metrics", timeout=timeout_seconds) as response:
        return str(response.read().decode())
