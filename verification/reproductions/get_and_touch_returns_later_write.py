"""Pipelines getAndTouch with a put of the same key, and checks that the returned version has the touch's expiry."""

import struct

from cluster_support import (
    KvConnection,
    create_parser,
    run_script,
    start_cluster,
    wait_until,
)

GET, PUT, GET_AND_TOUCH = 0x00, 0x01, 0x1D
NOT_MY_PARTITION = 0x07
KEY = b"session-7"
PARTITION_COUNT = 4
ATTEMPT_COUNT = 20


def returns_later_write(connection: KvConnection, is_pipelined: bool) -> bool:
    connection.execute_request(PUT, KEY, bytes(8), b"old")
    touch = connection.encode_request(GET_AND_TOUCH, KEY, struct.pack(">I", 3600), opaque=1)
    put = connection.encode_request(PUT, KEY, bytes(8), b"new", opaque=2)
    connection.socket.sendall(touch + put if is_pipelined else touch)
    first_response = connection.read_response()
    if not is_pipelined:
        connection.socket.sendall(put)
    responses = (first_response, connection.read_response())
    if any(response.status != 0 for response in responses):
        raise RuntimeError(f"a request failed: responses={responses}")
    # The put's version has no expiry, and the touch creates a version with its own CAS.
    return responses[0].cas == responses[1].cas


def detect_bug() -> bool:
    arguments = create_parser(__doc__).parse_args()
    with start_cluster(arguments, ["--partitions", str(PARTITION_COUNT), "--heap", "512MiB"]) as cluster:
        path = f"/v1/documents/{KEY.decode()}?expiry=1h"
        wait_until(lambda: cluster.send_request("east-1", "PUT", path, b"old").status == 200, 60, "expiry is accepted")
        connections = (KvConnection(cluster, f"east-{number}", PARTITION_COUNT) for number in (1, 2, 3))
        leader = next(each for each in connections if each.execute_request(GET, KEY).status != NOT_MY_PARTITION)
        wrong_count = sum(returns_later_write(leader, not arguments.control) for _ in range(ATTEMPT_COUNT))
        print(f"wrong_count={wrong_count}, attempt_count={ATTEMPT_COUNT}")
        return wrong_count > 0


if __name__ == "__main__":
    run_script(detect_bug)
