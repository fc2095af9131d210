"""In a project, a card's name leads to its verified copy, not to one that failed `--verify`.

The clip changes between its upload and the second read. In the control, it stays.
"""

import mmap
import subprocess

import pytest

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until


@pytest.mark.known_bug
def test_misread_card_keeps_its_name(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5)
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    (card := directory / "A001").mkdir()
    # On tmpfs, a store to a mapped page changes no timestamp, like a card reader's wrong read.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", card], check=True)
    clip = write_random_file(card / "clip.mov", 100_000)
    arguments = ("put", card, "--into", "Film", "--verify", "--trust-cache")
    with clip.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        network.proxy.hold_replies = lambda: network.count_payments() > 0
        process = network.start_command(client, *arguments)
        wait_until(network.count_payments, 60, "put has read the clip")
        mapping[0] = 1 if IS_CONTROL else 2
        network.proxy.hold_replies = lambda: False
        first = network.wait_for_outcome(process)
    require_condition((first.exit_status == 0) == IS_CONTROL, f"verification fails: {first}")
    link = client.run_command(*arguments)["link"]
    saved = subprocess.check_output(client.build_command("cat", f"{link}/A001/clip.mov"))
    assert_no_bug(saved != clip.read_bytes(), f"the first byte of A001/clip.mov is {saved[0]}")
