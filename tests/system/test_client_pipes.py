"""Standard streams that another process has made non-blocking, or leaves empty."""

import itertools
import json
import os
import subprocess
import time

from harness.footage import MIB


def test_put_and_cat_wait_for_a_non_blocking_pipe(client):
    content = os.urandom(2 * MIB)
    read_end, write_end = os.pipe()
    os.set_blocking(read_end, False)
    command = client.build_command("--json", "put", "-", "--size", len(content))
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


def test_put_gives_a_reason_while_its_source_is_silent(client):
    command = client.build_command("--progress", "json", "put", "-", "--unchecked-stdin")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        events = (json.loads(line) for line in process.stderr if line.startswith(b"{"))
        saving_events = itertools.dropwhile(lambda event: event["phase"] != "saving", events)
        has_reason = any(event["delay"] for event in itertools.islice(saving_events, 9))
        process.kill()
    assert has_reason
