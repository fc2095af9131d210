"""P4 by content: a chunk is paid once, whichever of its variants' addresses it gets."""

import hashlib
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import combinations

from checker.check_result import CheckResult
from checker.record import MIB
from checker.run import Run
from testbed.content import generate_bytes
from testbed.segments import list_intact_records

SEARCHED_VARIANT_COUNT = 4
"""Variants are used in order, and the search of an unfinished upload is quadratic in this."""


def check_paid_content(run: Run, check_result: CheckResult) -> None:
    """An upload has one link and one payment for each of its chunks, and none for a variant."""
    links = defaultdict(set)
    for put in run.record.list_commands("put"):
        if put["exit_status"] == 0:
            links[put["upload"]].add(put["stdout"]["link"])
    for upload, upload_links in links.items():
        check_result.require(len(upload_links) == 1, f"{upload} has {len(upload_links)} links")
    for client, payments in run.payments_by_client.items():
        chunk_count = run.sum_over_uploads(client, "chunk_count")
        if chunk_count is not None:
            check_result.require(
                len(payments) == chunk_count,
                f"{client} made {len(payments)} payments for {chunk_count} chunks",
            )
        elif not run.stores:
            check_result.undecided_count += 1
        else:
            paid_addresses = {payment.address for payment in payments}
            for address, payload in _read_payloads(run, paid_addresses):
                variants = _compute_variant_addresses(payload) & paid_addresses - {address}
                check_result.require(
                    not variants, f"{client} paid {address} and variants {variants}"
                )


def _read_payloads(run: Run, addresses: set[str]) -> Iterator[tuple[str, memoryview]]:
    unread_addresses = set(addresses)
    for path, store in run.stores.items():
        if store & unread_addresses:
            for record in list_intact_records(run.record.directory / "work" / path):
                if record.address in unread_addresses:
                    unread_addresses.remove(record.address)
                    yield record.address, record.payload


def _compute_variant_addresses(payload: memoryview) -> set[str]:
    """The payload's own variant is unknown, so this converts it from each to each other one."""
    content = int.from_bytes(payload, "little")
    variants = (content ^ first ^ second for first, second in combinations(_list_key_streams(), 2))
    return {hashlib.sha256(v.to_bytes(MIB, "little")[: len(payload)]).hexdigest() for v in variants}


@cache
def _list_key_streams() -> list[int]:
    """By variant, as docs/reference/formats.md defines them. Variant 0 is the chunk itself."""
    labels = (b"larkspur variant%c" % variant for variant in range(1, SEARCHED_VARIANT_COUNT))
    streams = (generate_bytes(hashlib.sha256(label).hexdigest(), 0, MIB) for label in labels)
    return [0, *(int.from_bytes(b"".join(stream), "little") for stream in streams)]
