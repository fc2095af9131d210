"""Standard streams that another process has made non-blocking."""

import json
import os
import subprocess
import time

from harness.footage import MIB


def test_put_and_cat_wait_for_a_non_blocking_pipe(client):
    content = os.urandom(2 * MIB)
    read_end, write_end = os.pipe()
    os.set_blocking(read_end, False)
    command = client.build_command("--json", "put", "-")
    with subprocess.Popen(command, stdin=read_end, stdout=subprocess.PIPE) as process:
        os.close(read_end)
        with os.fdopen(write_end, "wb") as pipe:
            pipe.write(content[:MIB])
            time.sleep(1)
            pipe.write(content[MIB:])
        link = json.loads(process.communicate()[0])["link"]

    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with subprocess.Popen(client.build_command("cat", link), stdout=write_end) as process:
        os.close(write_end)
        with os.fdopen(read_end, "rb") as output:
            first_byte = output.read(1)
            time.sleep(1)
            assert first_byte + output.read() == content
    assert process.returncode == 0
