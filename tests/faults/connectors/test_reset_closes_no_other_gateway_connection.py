"""Regression: when one client resets its connection, the gateway closes another, healthy
connection.

Each round opens a new request and then resets an older one, as a player does when it seeks.
In the control, the older requests are read to their end instead.
"""

import http.client
import itertools
import socket
import struct
from collections import Counter
from contextlib import closing

from harness.connectors import run_gateway
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

FILE_COUNT = 200
FILE_SIZE = 100_000
PLAYER_COUNT = 8
ROUND_COUNT = 1000


def read_outcome(connection):
    with closing(connection):
        try:
            return "complete" if len(connection.getresponse().read()) == FILE_SIZE else "error page"
        except (http.client.HTTPException, OSError) as error:
            return type(error).__name__


def reset_connection(connection):
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


def test_reset_closes_no_other_gateway_connection(directory):
    # Distinct extensions prevent read-ahead, so that each request waits for its decryption.
    names = [f"clip.{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_random_file(directory / "card" / name, FILE_SIZE, name)
    name_cycle = itertools.cycle(names)
    end_connection = read_outcome if IS_CONTROL else reset_connection
    outcomes = Counter()
    with (
        run_devnet(directory / "network", 3, group_size=3, standby_count=0) as devnet,
        run_gateway(devnet, directory / "gateway.log") as gateway,
    ):
        link = devnet.client.run_command("put", directory / "card")["link"]

        def start_request():
            connection = http.client.HTTPConnection(gateway.address, timeout=60)
            connection.request("GET", f"/{link}/{next(name_cycle)}")
            return connection

        for _ in range(ROUND_COUNT):
            new_connections = []
            for old_connection in [start_request() for _ in range(PLAYER_COUNT)]:
                new_connections.append(start_request())
                end_connection(old_connection)
            outcomes.update(map(read_outcome, new_connections))
    assert_no_bug(set(outcomes) != {"complete"}, f"requests that no client reset: {dict(outcomes)}")
