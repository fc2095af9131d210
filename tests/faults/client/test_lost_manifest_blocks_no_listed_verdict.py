"""After `verify` has found a lost manifest, `ls` shows the last result of each other upload.

In the control, the upload "Old" loses a chunk of data instead of its manifest.
"""

import shutil
import time

import pytest

from harness.cards import start_devnet, write_camera_card
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.formats import corrupt_all_copies, list_full_chunks, list_root_addresses


def put_card(client, card, project):
    """Returns the link and the added chunks."""
    earlier_chunks = set(list_full_chunks(client.home))
    link = client.run_command("put", card, "--into", project, "--verify")["link"]
    return link, list(set(list_full_chunks(client.home)) - earlier_chunks)


def list_verdicts(client):
    start_time = time.monotonic()
    entries = client.run_command("ls")["entries"]
    verdicts = {entry["name"]: (entry["verdict"] or {}).get("result") for entry in entries}
    log_message(f"ls took {time.monotonic() - start_time:.1f} s: {verdicts}")
    return verdicts


@pytest.mark.slow
@pytest.mark.parametrize("home", ["finder", "other"])
def test_lost_manifest_blocks_no_listed_verdict(stack, directory, home):
    client = start_devnet(stack, directory).client
    other = Client(directory / "other")
    shutil.copytree(client.home, other.home, ignore=shutil.ignore_patterns("*.sqlite*"))
    cards = [write_camera_card(directory / name, "a.mov") for name in "ABC"]
    old_link, old_chunks = put_card(client, cards[0], "Old")
    put_card(client, cards[1], "Intact")
    _, shared_chunks = put_card(client, cards[2], "Film")
    put_card(client, cards[2], "Trailer")
    corrupt_all_copies(directory, old_chunks if IS_CONTROL else list_root_addresses(old_link))
    corrupt_all_copies(directory, shared_chunks)
    for name in ("Old", "Film"):
        result = client.try_command("verify", name).output["result"]
        require_condition(result == "damaged", f"verify has found '{name}' damaged")
    if home == "other":
        client.run_command("forget", "Old")

    for _ in range(5):
        verdicts = list_verdicts(client if home == "finder" else other)
    assert_no_bug(
        [verdicts[name] for name in ("Intact", "Film", "Trailer")]
        != ["verified", "damaged", "verified"],
        f"the fifth ls shows {verdicts}",
    )
