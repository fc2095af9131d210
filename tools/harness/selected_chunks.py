"""Generates files whose chunks have chosen addresses (docs/reference/formats.md)."""

import functools
import hashlib
import hmac
import itertools
import os
from collections.abc import Callable, Iterator

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from harness.cluster import Cluster
from harness.footage import MIB
from harness.formats import derive_home_key

SMALL_FILE_SIZE = 64


@functools.cache
def find_anchor_name(size: int) -> str:
    """Returns a name with which a file of `size` bytes starts a chunk of its own."""

    def is_anchor(name: str) -> bool:
        digest = hashlib.sha256(size.to_bytes(8) + name.encode()).digest()
        return int.from_bytes(digest[:8]) % (32 * MIB) < size

    return next(filter(is_anchor, (f"clip{index}" for index in itertools.count())))


def generate_pieces(
    cluster: Cluster, size: int, is_selected: Callable[[bytes], bool]
) -> Iterator[tuple[bytes, str]]:
    """Yields random pieces of `size` bytes whose addresses satisfy `is_selected`, with those."""
    piece_key = derive_home_key(cluster.directory / "home", b"archive", b"piece")
    head = os.urandom(size - 16)
    head_hash = hashlib.sha256(head)
    while True:
        tail = os.urandom(16)
        piece_hash = head_hash.copy()
        piece_hash.update(tail)
        key = hmac.digest(piece_key, piece_hash.digest(), "sha256")
        encryptor = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
        address_hash = hashlib.sha256(encryptor.update(head))
        address_hash.update(encryptor.update(tail))
        if is_selected(address_hash.digest()):
            yield head + tail, address_hash.hexdigest()


def upload_selected_chunks(
    cluster: Cluster, name: str, chunk_count: int, is_selected: Callable[[bytes], bool]
) -> tuple[str, set[str]]:
    """Uploads small files whose addresses satisfy `is_selected`. Returns the link and those."""
    addresses = set()
    pieces = generate_pieces(cluster, SMALL_FILE_SIZE, is_selected)
    for index, (content, address) in enumerate(itertools.islice(pieces, chunk_count)):
        directory = cluster.directory / name / str(index)
        directory.mkdir(parents=True)
        (directory / find_anchor_name(SMALL_FILE_SIZE)).write_bytes(content)
        addresses.add(address)
    link = cluster.run_client_command("put", cluster.directory / name, "--max-price", 1000)["link"]
    if not addresses <= set(cluster.map_holders()):
        raise RuntimeError("the chunks do not have the computed addresses")
    return link, addresses
