"""Reads a deleted document that has a local attribute at every node, and then writes it at every node."""

from cluster_support import create_parser, run_script, start_cluster

PATH = "/v1/documents/pallet-7"
NODES = ("east-1", "east-2", "east-3")


def detect_bug() -> bool:
    arguments = create_parser(__doc__).parse_args()
    with start_cluster(arguments, ["--partitions", "4", "--heap", "512MiB"]) as cluster:
        cluster.require_success(NODES[0], "PUT", PATH, b"{}")
        if not arguments.control:
            cluster.require_success(NODES[0], "PUT", f"{PATH}/attributes/_import", b"1")
        cluster.require_success(NODES[0], "DELETE", PATH)
        read_statuses = [cluster.send_request(node, "GET", PATH, timeout_s=5).status for node in NODES]
        write_statuses = [cluster.send_request(node, "PUT", PATH, b"{}", timeout_s=5).status for node in NODES]
        print(f"read_statuses={read_statuses}, write_statuses={write_statuses}")
        return read_statuses != [404] * len(NODES) or write_statuses != [200] * len(NODES)


if __name__ == "__main__":
    run_script(detect_bug)
