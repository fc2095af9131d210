"""A generation of `get --mhl` lists no file that its own ignore patterns exclude.

The card's history ignores `*.log` except `!keep.log`. In the control, it has no negated pattern.
"""

import hashlib
from xml.etree import ElementTree

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file

C4_ALPHABET = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
GENERATION_NAME = "0001_card_2027-01-01_000000Z.mhl"


def compute_c4(content):
    number = int.from_bytes(hashlib.sha512(content).digest(), "big")
    return "c4" + "".join(C4_ALPHABET[number // 58**power % 58] for power in range(87, -1, -1))


def write_history(clip, patterns):
    elements = "".join(f"<pattern>{pattern}</pattern>" for pattern in patterns)
    generation = f"""<?xml version="1.0" encoding="UTF-8"?>
<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">
<creatorinfo><creationdate>2027-01-01T00:00:00Z</creationdate><hostname>host</hostname>
<tool version="1">tool</tool></creatorinfo>
<processinfo><process>in-place</process><ignore>{elements}</ignore></processinfo>
<hashes><hash><path size="{clip.stat().st_size}">{clip.name}</path>
<md5 action="original">{hashlib.md5(clip.read_bytes()).hexdigest()}</md5></hash>
</hashes></hashlist>"""
    history = clip.parent / "ascmhl"
    history.mkdir()
    (history / GENERATION_NAME).write_text(generation)
    (history / "ascmhl_chain.xml").write_text(
        '<ascmhldirectory xmlns="urn:ASC:MHL:DIRECTORY:v2.0"><hashlist sequencenr="1">'
        f"<path>{GENERATION_NAME}</path><c4>{compute_c4(generation.encode())}</c4>"
        "</hashlist></ascmhldirectory>"
    )


def test_mhl_negation_keeps_ignore_patterns(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    clip = write_random_file(directory / "card/clip.mov")
    write_random_file(directory / "card/copy.log")
    write_history(clip, ["*.log"] if IS_CONTROL else ["*.log", "!keep.log"])
    copy = directory / "copy"
    client.run_command(
        "get", client.run_command("put", clip.parent, "--verify")["link"], copy, "--mhl"
    )
    generation = ElementTree.parse(max(copy.glob("ascmhl/*.mhl")))
    paths = [element.text for element in generation.findall(".//{*}hash/{*}path")]
    write_random_file(copy / "copy.log")
    outcome = client.try_command("put", copy, "--verify")
    assert_no_bug(
        "copy.log" in paths,
        f"the new generation lists {paths}; put --verify after the ignored file has changed: "
        f"{describe_outcome(outcome)}",
    )
