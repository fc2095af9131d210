"""A repeated `put --into` restores the lost root of a second addition, and of a second project."""

import base64

import pytest

from harness.devnet import run_devnet
from harness.footage import describe_tree, write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)
MIRROR_OFFSET = 71


@pytest.mark.parametrize("is_second_project", [False, True])
def test_later_addition_is_stored_again(stack, directory, is_second_project):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_random_file(directory / "A001/a1.mov").parent
    first_link = client.run_command("put", card, "--into", "Film")["link"]
    if is_second_project:
        client.run_command("rename", "Film", "Trailer")
    else:
        card = write_random_file(directory / "A002/a2.mov").parent
    link = client.run_command("put", card, "--into", "Film", "--verify")["link"]
    assert link != first_link
    link_bytes = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    corrupt_all_copies(devnet.directory, [link_bytes[:32], link_bytes[MIRROR_OFFSET:][:32]])

    assert client.run_command("put", card, "--into", "Film", *NO_RETRIES)["link"] == link
    client.run_command("get", f"Film/{card.name}", directory / "copy", *NO_RETRIES)
    assert describe_tree(directory / "copy") == describe_tree(card)
