"""Fills one partition's change ring, writes to the other partitions, and removes a node so that the first one moves.

The bug shows if a partition that kept its leader forgets its newest changes. --control removes no node.
"""

import os
import re
import struct
import time

from cluster_support import (
    Cluster,
    KvConnection,
    create_parser,
    get_partition,
    run_script,
    start_cluster,
)

PARTITION_COUNT = 16
NODES = ("east-1", "east-2", "east-3", "east-4")
BATCH_SIZE = 500
BATCH_COUNT = 130
SET_OPCODE = 0x01
NOT_MY_PARTITION = 0x07


def is_leader(connection: KvConnection, key: bytes) -> bool:
    return connection.execute_request(0, key).status != NOT_MY_PARTITION


def fill_ring(connection: KvConnection, key: bytes) -> None:
    request = connection.encode_request(SET_OPCODE, key, struct.pack(">II", 0, 0), os.urandom(1000))
    for _ in range(BATCH_COUNT):
        remaining_count = BATCH_SIZE
        while remaining_count:
            connection.socket.sendall(request * remaining_count)
            remaining_count = sum(connection.read_response().status != 0 for _ in range(remaining_count))


def put_documents(cluster: Cluster, keys: list[bytes]) -> None:
    for key in keys:
        cluster.require_success("east-1", "PUT", f"/v1/documents/{key.decode()}", b"1")


def is_coalesced(cluster: Cluster, key: bytes) -> bool:
    path = f"/v1/changes?partitions={get_partition(key, PARTITION_COUNT)}"
    return re.search(rb'"coalesced": ?true', cluster.require_success("east-1", "GET", path).body) is not None


def detect_bug() -> bool:
    arguments = create_parser(__doc__).parse_args()
    options = [f"--partitions={PARTITION_COUNT}", "--shards=1", f"--nodes-per-site={len(NODES)}"]
    # The leader's log must be compacted, so that the partition moves with a snapshot.
    options += ["--set=wal_size=32MiB", "--set=wal_segment_size=16MiB"]
    with start_cluster(arguments, options) as cluster:
        cluster.require_success("east-1", "PUT", "/v1/documents/ready", b"1")
        time.sleep(15)
        connections = {node: KvConnection(cluster, node, PARTITION_COUNT) for node in NODES}
        keys_by_partition = {get_partition(key, PARTITION_COUNT): key for key in (b"%0250d" % i for i in range(1000))}
        del keys_by_partition[get_partition(b"ready", PARTITION_COUNT)]
        leaders = {
            key: node for key in keys_by_partition.values() for node in NODES if is_leader(connections[node], key)
        }
        busy_key = next(key for key in leaders if leaders[key] == NODES[-1])
        fill_ring(connections.pop(NODES[-1]), busy_key)
        keys = [key for key in leaders if leaders[key] != NODES[-1]]
        put_documents(cluster, keys * 2)
        if not arguments.control:
            cluster.run_command("cluster", "remove-node", NODES[-1])
        # These must evict the busy partition's oldest changes.
        put_documents(cluster, keys * 10)
        kept_keys = [key for key in keys if is_leader(connections[leaders[key]], key)]
        coalesced_count = sum(is_coalesced(cluster, key) for key in kept_keys)
    print(f"partition_count={len(kept_keys)}, coalesced_count={coalesced_count}")
    return coalesced_count > 0


if __name__ == "__main__":
    run_script(detect_bug)
