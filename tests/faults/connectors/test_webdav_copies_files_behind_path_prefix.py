"""`rclone copy` does not succeed without files behind a proxy that strips a path prefix.

In the control, the proxy serves the gateway at its root.
"""

import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import pytest

from harness.connectors import run_gateway, run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

PROXY_ADDRESS = "127.0.0.1:8090"


def test_webdav_copies_files_behind_path_prefix(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "net", 5))
    gateway = stack.enter_context(run_gateway(devnet, directory / "gateway.log"))
    card = write_random_file(directory / "card/clip.mov").parent
    write_random_file(card / "a:b/take #1.mov", 100)
    link = devnet.client.run_command("put", card)["link"]
    prefix = "/" if IS_CONTROL else "/footage/"
    kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    (configuration := directory / "nginx.conf").write_text(
        f"user root; daemon off; pid {directory}/nginx.pid; events {{}} http {{ access_log off;"
        + "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
        + f"server {{ listen {PROXY_ADDRESS}; location {prefix} {{ proxy_http_version 1.1;"
        f"proxy_pass http://{gateway.address}/; }} }} }}"
    )
    command = ["nginx", "-e", "stderr", "-c", str(configuration)]
    stack.enter_context(run_server(command, directory / "nginx.log"))
    wait_until((directory / "nginx.pid").exists, 60, "nginx has started")
    url = f"http://{PROXY_ADDRESS}{prefix}{link}/"
    copy = ["rclone", "--config=", "copy", "--webdav-url", url, ":webdav:", directory / "copy"]
    exit_status = subprocess.run(copy, timeout=120).returncode
    is_copied = (directory / "copy/clip.mov").exists()
    assert_no_bug(
        exit_status == 0 and not is_copied, f"rclone status {exit_status}; copied: {is_copied}"
    )
    subprocess.run(["diff", "--recursive", card, directory / "copy"], check=True)

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(url.rstrip("/")).url == url
    headers = {"Depth": "1", "X-Forwarded-Prefix": prefix}
    listing = opener.open(urllib.request.Request(url, None, headers, method="PROPFIND")).read()
    assert f"<D:href>{prefix}{link}/clip.mov<" in listing.decode()

    for path in ("absent/clip.mov", "clip.mov?format=unknown"):
        with pytest.raises(urllib.error.HTTPError) as failure:
            opener.open(urllib.request.Request(url + path, headers={"Accept": "text/html"}))
        (reference,) = re.findall('href="([^"]*)">Open another link', failure.value.read().decode())
        assert urllib.parse.urljoin(url + path, reference) == f"http://{PROXY_ADDRESS}{prefix}"
        with pytest.raises(urllib.error.HTTPError) as text_failure:
            opener.open(url + path)
        assert text_failure.value.code == failure.value.code
        assert text_failure.value.headers.get_content_type() == "text/plain"
