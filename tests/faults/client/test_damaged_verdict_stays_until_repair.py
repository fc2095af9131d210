"""Regression: `ls` replaces "damaged" with a good verdict although nothing was repaired.

The triggers are an addition to the project, and a sample that omits the lost chunk.
In the control, neither runs.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, list_full_chunks

NO_RETRIES = ("--retry-for", 0)


def get_verdict(client):
    (entry,) = client.run_command("ls")["entries"]
    return entry["verdict"] and entry["verdict"]["result"]


def record_damage(client):
    client.try_command("verify", "Film", *NO_RETRIES)
    require_condition(get_verdict(client) == "damaged", "a full verify records 'damaged'")


def test_damaged_verdict_stays_until_repair(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_random_file(directory / "A001/a.mov", 20 * MIB).parent
    client.run_command("put", card, "--into", "Film", "--verify")
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:2])

    record_damage(client)
    if not IS_CONTROL:
        client.run_command(
            "put", write_random_file(directory / "B001/b.mov").parent, "--into", "Film"
        )
    verdicts = {"addition": get_verdict(client)}

    record_damage(client)
    if not IS_CONTROL:
        arguments = ("verify", "--all", "--sample", 1, *NO_RETRIES)
        outputs = (client.try_command(*arguments).output for _ in range(10))
        require_condition(
            any(output["missing_count"] == 0 for output in outputs),
            "a sample omits the lost chunks",
        )
    verdicts["sample"] = get_verdict(client)
    has_bug = bool({"verified", "intact"} & set(verdicts.values()))
    assert_no_bug(
        has_bug, f"2 chunks of A001 are lost; the verdict of `ls` after each trigger: {verdicts}"
    )
