"""A download by name resumes although a clip has been added beside the unchanged file.

In the control, the clip is added to another project.
"""

import http.client
import re
from contextlib import closing

from harness.connectors import run_server, send_request
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

PATH = "/Harbour/Day1/A001.mov"


def test_unchanged_clip_keeps_its_entity_tag(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "A001.mov"), "--into", "Harbour/Day1")
    log_path = directory / "gateway.log"
    command = client.build_command("gateway", "--local-names", "--listen", "127.0.0.1:0")
    stack.enter_context(run_server(command, log_path))
    pattern = "http://([^/]+)/"
    address = wait_until(lambda: re.findall(pattern, log_path.read_text()), 30, "start")[0]
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request("HEAD", PATH)
        entity_tag = connection.getresponse().headers["ETag"]

    destination = "Other/Day1" if IS_CONTROL else "Harbour/Day1"
    client.run_command("put", write_random_file(directory / "A002.mov"), "--into", destination)
    added_path = f"/{destination}/A002.mov"
    wait_until(lambda: send_request(address, added_path)[0] == 200, 60, "the addition appears")
    statuses = {
        name: send_request(address, PATH, {name: entity_tag, "Range": "bytes=1000-"})[0]
        for name in ("If-Match", "If-Range")
    }
    assert_no_bug(set(statuses.values()) != {206}, f"a range of the unchanged clip: {statuses}")
