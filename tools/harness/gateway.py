"""A running gateway, and the programs that read from it."""

import http.client
import os
import re
import subprocess
from collections.abc import Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.devnet import Client, LinuxClient
from harness.programs import CLIENT_STOP_SIGNAL


@dataclass(frozen=True)
class Site:
    """The upload of `root`, as the gateway at `address` serves it."""

    root: Path
    address: str
    link: str

    def get_url(self, path: str = "") -> str:
        return f"http://{self.address}/{self.link}/{path}"

    def send_request(
        self, path: str, method: str = "GET", **headers: str
    ) -> tuple[int, http.client.HTTPMessage, bytes]:
        with closing(http.client.HTTPConnection(self.address, timeout=60)) as connection:
            names = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request(method, f"/{self.link}{path}", headers=names)
            response = connection.getresponse()
            return response.status, response.headers, response.read()


def serve_source(client: Client, source: Path, *options: object) -> AbstractContextManager[Site]:
    link = LinuxClient(client.home).run_command("put", source)["link"]
    return serve_link(client, source, link, *options)


@contextmanager
def serve_link(client: Client, source: Path, link: str, *options: object) -> Iterator[Site]:
    command = client.build_command("gateway", "--listen", "127.0.0.1:0", *options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr
            yield Site(source, re.findall("http://([^/]+)/", process.stderr.readline())[0], link)
        finally:
            process.send_signal(CLIENT_STOP_SIGNAL)
    assert process.returncode == 0


def run_tool(*command: str | Path) -> bytes:
    """Returns the output of a command that must succeed, and must not use a proxy."""
    environment = os.environ | {"no_proxy": "*", "NO_PROXY": "*"}
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, check=True, env=environment
    ).stdout
