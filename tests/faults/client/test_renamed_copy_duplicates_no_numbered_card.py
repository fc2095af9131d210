"""A repeated `put --into --verify` adds no card twice and pays nothing.

Two cards have the name Untitled. The first lacks a clip of its ASC MHL history, so its copy is
renamed to "Untitled (unverified)". In the control, that clip is present.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_renamed_copy_duplicates_no_numbered_card(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    for name in ("a1.mov", "a2.mov"):
        write_random_file(directory / "original" / name, 1000)
    link = client.run_command("put", directory / "original")["link"]
    client.run_command("get", link, first_card := directory / "a/Untitled", "--mhl")
    if not IS_CONTROL:
        (first_card / "a2.mov").unlink()
    second_card = write_random_file(directory / "b/Untitled/b1.mov", 1000).parent
    arguments = ("put", first_card, second_card, "--into", "Film", "--verify")

    first = client.try_command(*arguments).output
    require_condition(first["sources"][1]["safe_to_erase"], "the second card is safe to erase")
    balance = client.get_balance()
    client.try_command(*arguments)
    paid_amount = balance - client.get_balance()

    client.run_command("get", "Film", directory / "copy")
    names = sorted(path.parent.name for path in directory.glob("copy/*/b1.mov"))
    assert_no_bug(
        len(names) != 1 or paid_amount > 0,
        f"the repeated put paid {paid_amount}; the project has the second card as {names}",
    )
