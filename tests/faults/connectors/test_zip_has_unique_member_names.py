"""Regression: a ZIP archive gives one file's bytes under the name of another.

The directory has `a\\b.txt` and the same name with U+FF3C, as an earlier extraction of such an
archive creates. The control uses an underscore in place of U+FF3C.
"""

import io
import zipfile

from harness.connectors import run_gateway, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message


def test_zip_has_unique_member_names(directory):
    card = directory / "card"
    card.mkdir()
    for name in ["a\\b.txt", "a_b.txt" if IS_CONTROL else "a\uff3cb.txt"]:
        (card / name).write_bytes(name.encode())
    with (
        run_devnet(directory / "net", 5) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        link = devnet.client.run_command("put", card)["link"]
        status, body, _ = send_request(gateway.address, f"/{link}/?format=zip")
    if status != 200:
        log_message(f"the gateway refused the archive with status {status}")
        return
    names = zipfile.ZipFile(io.BytesIO(body)).namelist()
    assert_no_bug(len(set(names)) != len(names), f"the members are {names!a}")
