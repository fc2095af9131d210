"""Fills the stores of a cluster, and damages them."""

import contextlib
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.cluster_node import ClusterNode
from harness.fault_test import log_message, require_condition
from harness.faulty_disk import mount_tmpfs
from harness.programs import wait_until
from harness.selected_chunks import find_anchor_name

FILES_PER_DIRECTORY = 256


def upload_small_chunks(cluster: Cluster, chunk_count: int, size: int = 64) -> str:
    """Uploads a tree with `chunk_count` data chunks of `size` bytes, and returns its link."""
    cluster.file_count += 1
    root = mount_tmpfs(cluster.directory / f"tree-{cluster.file_count}", "nr_inodes=0") / "tree"
    for index in range(chunk_count):
        parent = root / str(index // FILES_PER_DIRECTORY) / str(index % FILES_PER_DIRECTORY)
        parent.mkdir(parents=True)
        (parent / find_anchor_name(size)).write_bytes(os.urandom(size))
    link: str = cluster.run_client_command("put", root, "--max-price", 1000)["link"]
    shutil.rmtree(root)
    log_message(f"uploaded {chunk_count} chunks")
    return link


def wait_for_equal_stores(nodes: list[ClusterNode]) -> set[str]:
    """Returns the addresses once all `nodes` store the same number of chunks."""
    wait_until(
        lambda: len({node.get_status().get("chunk_count") for node in nodes}) == 1,
        120,
        "all nodes have all chunks",
        1,
    )
    return nodes[0].list_chunks()


def get_index_path(node: ClusterNode) -> Path:
    return node.data_directory / "chunks/index.sqlite"


def create_large_stores(directory: Path, chunk_count: int) -> Cluster:
    """Returns a cluster of three nodes, each of which is a member for all chunks."""
    cluster = Cluster(mount_tmpfs(directory / "cluster", "mode=755"), group_size=3, standby_count=0)
    for _ in range(3):
        cluster.add_node()
    cluster.wait_until_active()
    upload_small_chunks(cluster, chunk_count)
    return cluster


def flip_row_bit(node: ClusterNode, address: str) -> None:
    """Inverts the last bit of `address` in the index of the stopped `node`."""
    path, original = get_index_path(node), bytes.fromhex(address)
    content = path.read_bytes()
    require_condition(original in content, f"the index has a row for {address}")
    path.write_bytes(content.replace(original, original[:-1] + bytes([original[-1] ^ 1])))


def try_list_chunks(node: ClusterNode) -> set[str]:
    """Returns an empty set if the node does not answer, or answers with an error."""
    try:
        return node.list_chunks()
    except OSError:
        return set()


# Under this launcher, the permissions of a file apply to root too.
UNPRIVILEGED_LAUNCHER = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")


def upload_chunks(cluster: Cluster, chunk_count: int, size: int) -> str:
    """Uploads a tree with `chunk_count` data chunks of `size` bytes, and returns its link."""
    cluster.file_count += 1
    root = cluster.directory / f"tree-{cluster.file_count}"
    for index in range(chunk_count):
        (root / str(index)).mkdir(parents=True)
        (root / str(index) / find_anchor_name(size)).write_bytes(os.urandom(size))
    link: str = cluster.run_client_command("put", root, "--max-price", 1000)["link"]
    shutil.rmtree(root)
    return link


def erase_stores(nodes: list[ClusterNode]) -> None:
    """Kills all `nodes`, and deletes their chunks."""
    for node in nodes:
        node.stop_process()
    for node in nodes:
        shutil.rmtree(node.data_directory / "chunks")


def try_wait_until(
    predicate: Callable[[], object], timeout_s: float, interval_s: float = 1
) -> bool:
    """Returns whether `predicate` became true within `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        return bool(wait_until(predicate, timeout_s, "the condition", interval_s))
    return False
