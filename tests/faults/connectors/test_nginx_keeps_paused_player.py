"""Regression: behind the shipped nginx configuration, a player or ZIP download that pauses for 60 s
is cut off.

The control pauses for the same time on a direct connection to the gateway.
"""

import base64
import http.client
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.connectors import run_gateway, run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import (
    MIB,  # fmt: skip
    write_random_file,
)
from harness.programs import wait_until

PAUSE_S = 75


def write_nginx_configuration(directory, gateway_address):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ed25519",
            "-nodes",
            "-subj",
            "/CN=gateway",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            directory / "privkey.pem",
            "-out",
            directory / "fullchain.pem",
        ],
        check=True,
        capture_output=True,
    )
    password_hash = subprocess.check_output(["openssl", "passwd", "-6", "secret"], text=True)
    (directory / "larkspur.passwords").write_text("editor:" + password_hash)
    server = Path("deploy/gateway.nginx.conf").read_text()
    server = server.replace("/etc/letsencrypt/live/gateway.example.org", str(directory))
    server = server.replace("/etc/nginx", str(directory)).replace("127.0.0.1:8080", gateway_address)
    kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
    path = directory / "nginx.conf"
    path.write_text(
        f"user root; daemon off; pid {directory}/nginx.pid; events {{}} http "
        f"{{ {paths}\n{server} }}"
    )
    return path


def download_with_pause(connection, path):
    credentials = base64.b64encode(b"editor:secret").decode()
    connection.request("GET", path, headers={"Authorization": "Basic " + credentials})
    response = connection.getresponse()
    if response.status != 200:
        raise RuntimeError(f"status {response.status}, expected 200")
    received_size = len(response.read(MIB))
    time.sleep(PAUSE_S)
    try:
        while block := response.read(MIB):
            received_size += len(block)
    except OSError:
        pass
    return received_size, int(response.headers["Content-Length"])


def test_nginx_keeps_paused_player(directory):
    write_random_file(directory / "card/clip.mov", 48 * MIB, 1)
    with (
        run_devnet(directory / "net", 5) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        link = devnet.client.run_command("put", directory / "card")["link"]
        configuration = write_nginx_configuration(directory, gateway.address)
        context = ssl.create_default_context(cafile=directory / "fullchain.pem")

        def download_path(path):
            connection = http.client.HTTPSConnection("127.0.0.1", timeout=60, context=context)
            if IS_CONTROL:
                connection = http.client.HTTPConnection(gateway.address, timeout=60)
            return download_with_pause(connection, f"/{link}/{path}")

        paths = ["clip.mov", "?format=zip"]
        with (
            run_server(["nginx", "-e", "stderr", "-c", configuration], directory / "nginx.log"),
            ThreadPoolExecutor() as executor,
        ):
            wait_until((directory / "nginx.pid").exists, 10, "nginx has started")
            results = list(executor.map(download_path, paths))
    message = f"after a pause of {PAUSE_S} s, " + "; ".join(
        f"{path}: {received} of {expected} bytes"
        for path, (received, expected) in zip(paths, results, strict=False)
    )
    assert_no_bug(any(received != expected for received, expected in results), message)
