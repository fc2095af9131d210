"""Regression: `rclone copy` exits with 0 and copies nothing if the link in the URL is not
canonical.

The gateway accepts a link with the punctuation or invisible characters that mail adds, but each
href of its PROPFIND response has the canonical link, which is outside the requested collection.
The control uses the canonical link.
"""

import subprocess

from harness.connectors import run_gateway, send_request
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file  # fmt: skip


def test_webdav_copies_files_for_pasted_link(directory):
    card = directory / "card"
    for index in range(3):
        write_random_file(card / f"clip{index}.mov", 100_000, index)
    with (
        run_devnet(directory / "net", 5) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        link = devnet.client.run_command("put", card)["link"]
        spellings = {
            "final period": link + ".",
            "zero-width space": link[:70] + "%E2%80%8B" + link[70:],
            "space from a line break": link[:76] + "%20" + link[76:],
        }
        results = {}
        for name, text in ({"canonical": link} if IS_CONTROL else spellings).items():
            output_directory = directory / name
            url = f"http://{gateway.address}/{text}/"
            command = ["rclone", "--config=", "copy", "--webdav-url", url, ":webdav:"]
            exit_status = subprocess.run([*command, output_directory], timeout=120).returncode
            status = send_request(gateway.address, f"/{text}/clip0.mov")[0]
            results[name] = (status, exit_status, len(list(output_directory.glob("*"))))
    message = "; ".join(
        f"{name}: GET {status}, rclone exit status {exit_status} with {file_count} of 3 files"
        for name, (status, exit_status, file_count) in results.items()
    )
    assert_no_bug(any(row[1] == 0 and row[2] != 3 for row in results.values()), message)
