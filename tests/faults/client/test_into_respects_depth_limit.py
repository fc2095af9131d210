"""Regression: adding a tree of 256 levels makes the whole project an invalid manifest.

In the control, the tree has 250 levels.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_into_respects_depth_limit(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    client = devnet.client
    client.run_command(
        "put", write_random_file(directory / "B001/b1.mov").parent, "--into", "Film/Day01"
    )
    write_random_file(directory.joinpath("A001", *["d"] * (249 if IS_CONTROL else 255), "a1.mov"))
    put = client.try_command("put", directory / "A001", "--into", "Film/Day01", "--verify")
    get = client.try_command("get", "Film", directory / "copy")
    assert_no_bug(
        get.exit_status != 0,
        f"safe_to_erase={put.output['safe_to_erase']}; get Film: error {get.get_error_code()}, "
        f"B001 restored: {(directory / 'copy/Day01/B001/b1.mov').exists()}",
    )
