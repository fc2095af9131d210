"""Regression: `get` and `repair` of a project give up on chunks that one of its stripes can
rebuild.

A001 has 10 data chunks and 1 parity chunk. The grown card has 60 and 2. All copies of 2 common
chunks are lost. In the control, the project has only the grown card.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)


def test_shared_chunk_is_rebuilt_from_any_stripe(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = directory / "A001"

    def save_card(project):
        output = client.run_command("put", card, "--into", project, "--verify")
        chunks = client.run_command("receipts", f"{project}/{output['path']}")["chunks"]
        return output["path"], {chunk["address"] for chunk in chunks}

    write_random_file(card / "a1.mov", 10 * MIB)
    _, first_addresses = save_card("Other" if IS_CONTROL else "Film")
    write_random_file(card / "a2.mov", 50 * MIB)
    grown_path, grown_addresses = save_card("Film")
    common = sorted(first_addresses & grown_addresses)
    require_condition(len(common) == 10, "the cards have 10 common chunks")
    corrupt_all_copies(devnet.directory, [bytes.fromhex(address) for address in common[:2]])

    client.try_command("get", "Film", directory / "copy", *NO_RETRIES)
    is_restored = (directory / "copy" / grown_path / "a1.mov").exists()
    repair = client.try_command("repair", "Film", *NO_RETRIES)
    part_repair = client.try_command("repair", f"Film/{grown_path}", *NO_RETRIES)
    assert_no_bug(
        not is_restored or repair.exit_status != 0,
        f"get Film restored '{grown_path}/a1.mov': {is_restored}; repair Film: error "
        f"{repair.get_error_code()}, {repair.output.get('missing_count')} missing; repair of that "
        f"card alone then restored {part_repair.output.get('restored_chunk_count')}",
    )
