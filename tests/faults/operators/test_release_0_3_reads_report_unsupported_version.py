"""On a network with the new ranking, 0.3.0 (in RELEASE_0_3_BIN) must report unsupported_version.

Its `get` and `verify` report every failed lookup as the temporary network_unreachable instead, so a
script retries them for ever. The control keeps the old ranking.
"""

import os
from pathlib import Path

import pytest

from harness import programs
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

OLD_RANKING = {"protocol_3_unix_time_s": 0, "max_position_count": 64, "slot_count": 1024}


def test_release_0_3_reads_report_unsupported_version(stack, directory):
    network = start_network(stack, directory, **OLD_RANKING)
    new_programs, old_programs = programs.PROGRAM_DIRECTORY, Path(os.environ["RELEASE_0_3_BIN"])
    programs.PROGRAM_DIRECTORY = old_programs
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", write_random_file(directory / "clip", 1000))["link"]
    if not IS_CONTROL:
        programs.PROGRAM_DIRECTORY = new_programs
        network.run_command("publish", "--param", "extra_standby_count=1")
        paths = [network.get_data_directory(index) / "state/network" for index in range(7)]
        wait_until(lambda: all(map(Path.exists, paths)), 120, "all nodes have the network file")
        programs.PROGRAM_DIRECTORY = old_programs

    error_codes = set()
    for arguments in (("get", link, directory / "copy"), ("verify", link)):
        outcome = client.try_command(*arguments)
        require_condition(
            IS_CONTROL or "protocol version larkspur/2" in outcome.output["error"]["message"],
            f"the error of {arguments[0]} names the protocol version",
        )
        error_codes.add(outcome.get_error_code())
    expected_code = None if IS_CONTROL else "unsupported_version"
    assert_no_bug(error_codes != {expected_code}, f"error codes: {error_codes}")
