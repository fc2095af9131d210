"""A running `larkspur serve s3`, and the programs that use it."""

import errno
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import boto3
from botocore.config import Config

from harness.devnet import Client
from harness.network import choose_loopback_addresses
from harness.programs import CLIENT_STOP_SIGNAL, REPOSITORY, wait_until

PORT = 9000
ACCESS_KEY = "test-access"
SECRET_KEY = "test/secret+key"
TOOL_DIRECTORY = REPOSITORY / "build/s3-clients/bin"


class S3Endpoint:
    def __init__(self, client: Client, *options: object) -> None:
        self.client = client
        self.log_path = client.home.with_suffix(".s3.log")
        self._host = choose_loopback_addresses(1)[0]
        address = f"{self._host}:{PORT}"
        self.url = f"http://{address}"
        self._command = client.build_command("serve", "s3", "--listen", address, *options)
        self.process = self._start_process()

    def _start_process(self) -> subprocess.Popen[bytes]:
        keys = {"LARKSPUR_S3_ACCESS_KEY": ACCESS_KEY, "LARKSPUR_S3_SECRET_KEY": SECRET_KEY}
        with self.log_path.open("w") as log:
            process = subprocess.Popen(self._command, stderr=log, env=os.environ | keys)
        wait_until(lambda: self.url in self.log_path.read_text() or process.poll(), 60, "its start")
        if process.returncode:
            raise RuntimeError(self.log_path.read_text())
        return process

    def kill_and_restart(self) -> None:
        self.process.kill()
        self.process.wait()
        # wineserver closes a program's sockets only after its exit.
        wait_until(self._is_port_closed, 10, "the port is closed")
        self.process = self._start_process()

    def _is_port_closed(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex((self._host, PORT)) == errno.ECONNREFUSED

    def create_sdk_client(self, secret_key: str = SECRET_KEY) -> Any:
        """Returns a boto3 client that repeats no request."""
        config = Config(
            signature_version="s3v4",
            retries={"total_max_attempts": 1},
            max_pool_connections=64,
            proxies={},
            read_timeout=180,
        )
        session = boto3.Session(ACCESS_KEY, secret_key, region_name="us-east-1")
        return session.client("s3", endpoint_url=self.url, config=config)

    def run_tool(self, name: str, *arguments: object) -> str:
        """Runs rclone with the remote `s3:`, restic with the bucket `backup`, or aws."""
        environment = {
            "HOME": str(self.client.home),
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_ENDPOINT_URL": self.url,
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "RCLONE_CONFIG_S3_TYPE": "s3",
            "RCLONE_CONFIG_S3_PROVIDER": "Other",
            "RCLONE_CONFIG_S3_ENDPOINT": self.url,
            "RCLONE_CONFIG_S3_ACCESS_KEY_ID": ACCESS_KEY,
            "RCLONE_CONFIG_S3_SECRET_ACCESS_KEY": SECRET_KEY,
            "RESTIC_REPOSITORY": f"s3:{self.url}/backup",
            "RESTIC_PASSWORD": "password",
        }
        command = [str(word) for word in (TOOL_DIRECTORY / name, *arguments)]
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=900
        )
        if result.returncode:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout


@contextmanager
def run_s3_endpoint(client: Client, *options: object) -> Iterator[S3Endpoint]:
    endpoint = S3Endpoint(client, *options)
    try:
        yield endpoint
    finally:
        endpoint.process.send_signal(CLIENT_STOP_SIGNAL)
        endpoint.process.wait()
    assert endpoint.process.returncode == 0, endpoint.log_path.read_text()


def count_paid_chunks(client: Client) -> int:
    return sum(entry["chunk_count"] for entry in client.run_command("wallet", "history")["entries"])
