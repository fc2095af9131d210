"""With one flipped bit in a home's roster file, the uploads from before the last removal
of a member vanish without an error, and the ledger's intact roster never replaces the file.

In the control, the file is intact.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, TEAM_NAME, Production, list_upload_names

# The file ends with the signature (2 + 64 bytes). The 32 bytes of `earlier_secrets` precede it.
FLIPPED_OFFSET = -85


def test_corrupt_roster_file_hides_no_upload(stack, directory):
    production = Production(stack, directory)
    writer, former_member = (production.add_member(name, "writer") for name in ("writer", "former"))
    production.add_card(production.owner, "A001", "Film")
    production.owner.run_command("team", "remove", TEAM_NAME, former_member.get_account())
    writer.run_command("ls", *TEAM)
    [roster_path] = (writer.home / "teams").glob("*.roster")
    content = bytearray(roster_path.read_bytes())
    content[FLIPPED_OFFSET] ^= 0 if IS_CONTROL else 1
    roster_path.write_bytes(content)

    writer.try_command("team", "list")
    outcome = writer.try_command("ls", *TEAM)
    writer.try_command("put", production.write_card("B001"), "--into", "Film", *TEAM)

    entries, names = outcome.output.get("entries"), list_upload_names(production.owner)
    assert_no_bug(
        (outcome.exit_status == 0 and not entries) or names != ["Film"],
        f"ls: {describe_outcome(outcome)} with {len(entries or [])} entries; "
        f"after put --into Film, the owner's ls lists {names}",
    )
