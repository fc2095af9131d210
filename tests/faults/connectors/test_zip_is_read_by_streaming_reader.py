"""Java's ZipInputStream (`jar t` on standard input) reads the gateway's ZIP archive.

In the control, `jar` reads the same archive from a file, by its central directory. Needs a JDK.
"""

import subprocess

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.gateway import serve_source


def test_zip_is_read_by_streaming_reader(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    with serve_source(client, write_random_file(directory / "card/clip.mov").parent) as site:
        status, _, archive = site.send_request("/?format=zip")
    require_condition(status == 200, "the gateway serves the archive")
    (directory / "card.zip").write_bytes(archive)
    command = ["jar", "tf", directory / "card.zip"] if IS_CONTROL else ["jar", "t"]
    process = subprocess.run(command, input=archive, capture_output=True)
    assert_no_bug(
        process.returncode != 0 or b"clip.mov" not in process.stdout,
        f"jar: status {process.returncode} {process.stderr.decode().splitlines()[:1]}",
    )
