"""PROPFIND answers a request for an unknown property with 404 (RFC 4918, section 9.1).

In the control, it asks for a property that exists.
"""

import http.client

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.gateway import serve_source


def test_propfind_reports_unknown_property(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    name = "getcontentlength" if IS_CONTROL else "quota-used-bytes"
    body = f'<?xml version="1.0"?><propfind xmlns="DAV:"><prop><{name}/></prop></propfind>'
    with serve_source(client, write_random_file(directory / "card/clip.mov").parent) as site:
        connection = http.client.HTTPConnection(site.address, timeout=60)
        connection.request("PROPFIND", f"/{site.link}/clip.mov", body, {"Depth": "0"})
        response = connection.getresponse()
        is_answered = name in response.read().decode()
        connection.close()
    assert_no_bug(
        not is_answered,
        f"HTTP {response.status}; the response has a status for {name}: {is_answered}",
    )
