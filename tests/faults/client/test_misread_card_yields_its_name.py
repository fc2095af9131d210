"""In a project, a card's name leads to its verified copy, not to one that failed `--verify`.

The clip changes between its upload and the second read. In the control, it stays.
"""

import mmap
import subprocess

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, FaultNetwork, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until


def test_misread_card_yields_its_name(stack, directory):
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


def test_copy_that_fails_verification_is_renamed(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    clip = write_random_file(drive.mount_point / "A001/clip.mov", 100_000)
    other_card = write_random_file(directory / "B001/clip.mov", 100).parent
    drive.remount()

    def misread_clip():
        """Leaves the present content in the page cache, and the other one on the device."""
        content = clip.read_bytes()
        drive.damage_content(content[:64])
        return content

    def save_cards():
        output = client.try_command(
            "put", clip.parent, other_card, "--into", "Film", "--verify"
        ).output
        (project,) = client.run_command("ls")["entries"]
        assert project["link"] == output["link"]
        assert project["cost"] == BALANCE - client.get_balance()
        paid_amounts.append(output["paid_amount"])
        assert project["cost"] == sum(paid_amounts)
        return output["sources"][0]["path"], output["safe_to_erase"]

    def read_clip(card_name):
        return subprocess.check_output(client.build_command("cat", f"Film/{card_name}/clip.mov"))

    paid_amounts: list[int] = []
    first_content = misread_clip()
    assert save_cards() == ("A001 (unverified)", False)
    assert save_cards() == ("A001", True)
    assert read_clip("A001 (unverified)") == first_content
    assert read_clip("A001") == misread_clip()
    # A copy that has been verified keeps its name.
    assert save_cards() == ("A001", False)
    assert paid_amounts[-1] == 0
    assert save_cards() == ("A001 (2)", True)
    assert read_clip("A001 (2)") == first_content
    assert "unverified" not in str(client.run_command("ls", "Film"))
