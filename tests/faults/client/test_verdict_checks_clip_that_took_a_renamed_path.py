"""A damaged clip denies the verdict, also if its path is another clip's previousPath.

The second generation of an ASC MHL history renumbers two clips: 1 becomes 2, and 2 becomes 3. The
new clip 2 is then truncated. In the control, they become 4 and 3, so that no path is reused.
"""

import hashlib
import os

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_clips

BASE58_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
DAMAGED_NAME = "C004.mov" if IS_CONTROL else "C002.mov"


def compute_c4(path):
    number = int.from_bytes(hashlib.sha512(path.read_bytes()).digest())
    return "c4" + "".join(BASE58_DIGITS[number // 58**power % 58] for power in range(87, -1, -1))


def format_hash(path, previous_name):
    action = "verified" if previous_name else "original"
    previous = f"<previousPath>{previous_name}</previousPath>" if previous_name else ""
    return (
        f'<hash><path size="{path.stat().st_size}">{path.name}</path>'
        f'<md5 action="{action}">{hashlib.md5(path.read_bytes()).hexdigest()}</md5>'
        f"{previous}</hash>"
    )


def add_generation(card, number, previous_names):
    """`previous_names` has an item for each listed clip."""
    (history := card / "ascmhl").mkdir(exist_ok=True)
    hashes = "".join(
        format_hash(card / name, previous) for name, previous in previous_names.items()
    )
    (history / f"{number:04}_card.mhl").write_text(
        f'<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0"><hashes>{hashes}</hashes></hashlist>'
    )
    links = "".join(
        f'<hashlist sequencenr="{index}"><path>{path.name}</path><c4>'
        f"{compute_c4(path)}</c4></hashlist>"
        for index, path in enumerate(sorted(history.glob("*.mhl")), 1)
    )
    (history / "ascmhl_chain.xml").write_text(
        f'<ascmhldirectory xmlns="urn:ASC:MHL:DIRECTORY:v2.0">{links}</ascmhldirectory>'
    )


def test_verdict_checks_clip_that_took_a_renamed_path(stack, directory):
    client = start_network(stack, directory, 7).create_client("client", 10**9)
    card = write_clips(directory / "card", "C001.mov", "C002.mov")
    add_generation(card, 1, {"C001.mov": None, "C002.mov": None})
    (card / "C002.mov").rename(card / "C003.mov")
    (card / "C001.mov").rename(card / DAMAGED_NAME)
    add_generation(card, 2, {DAMAGED_NAME: "C001.mov", "C003.mov": "C002.mov"})
    command = ("put", card, "--verify", "--trust-cache")
    intact = client.try_command(*command)
    require_condition(intact.exit_status == 0, f"the intact card is safe: {intact.output}")
    os.truncate(card / DAMAGED_NAME, 100)
    damaged = client.try_command(*command)
    assert_no_bug(
        damaged.exit_status == 0,
        f"with {DAMAGED_NAME} at 100 of its 1000 listed bytes: {describe_outcome(damaged)}, "
        f"safe_to_erase {[source['safe_to_erase'] for source in damaged.output['sources']]}",
    )
