"""An empty generation, as a killed `get --mhl` leaves on a share, counts only if it is chained."""

from harness.devnet import run_devnet
from harness.footage import write_random_file


def test_unchained_empty_generation_is_ignored(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    client.run_command("put", write_random_file(directory / "A001/a1.mov").parent)
    arguments = ("get", "A001", directory / "edit", "--update", "--mhl")
    client.run_command(*arguments)
    (generation,) = directory.glob("edit/ascmhl/*.mhl")
    generation.with_name("0002_edit.mhl").touch()
    assert client.run_command(*arguments)["mhl_verified_count"] == 1
    generation.write_bytes(b"")
    assert client.try_command(*arguments).output["error"]["code"] == "corrupt_data"
