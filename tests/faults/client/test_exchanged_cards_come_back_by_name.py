"""Cards are ejected, exchanged, refilled and remounted at seeded times, with kills and outages.

They are exFAT images with equal names, sizes and times, so only their content tells them apart.
What `put`, a job or a watch reports as saved must come back by its name, with its card's bytes.
"""

import hashlib
import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from harness.cards import ENDED_STATES, mount_volume, wait_for_job
from harness.drive_image import mount_image
from harness.fault_network import start_network
from harness.footage import MIB
from harness.programs import wait_until
from harness.upload_queue import add_job, run_client_daemon

CLIP_NAMES = ("TAKE001.wav", "TAKE002.wav")
CLIP_SIZE = MIB + 1000
# With it, an upload lasts about MAX_DELAY_S.
BANDWIDTH_LIMIT = ("--bwlimit", "4M")
MAX_DELAY_S = 2.5
MODES = ((), ("--update",), ("--copy-to",), ("--update", "--copy-to"))
EVENTS = ("eject", "exchange", "refill", "remount")
TIMEOUT_S = 300

pytestmark = pytest.mark.slow


def hash_files(root):
    paths = [path for path in root.rglob("*.wav") if path.is_file()]
    return {hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


class CardReader:
    def __init__(self, stack, directory, seed):
        self.random = random.Random(seed)
        self.directory = directory
        self.path = directory / "CARD"
        self.network = start_network(stack, directory, 3, group_size=3, standby_count=0)
        self.client = self.network.create_client("client", 10**12)
        images = [stack.enter_context(mount_image(directory / name, "exfat")) for name in "AB"]
        self.cards = [image.mount_point for image in images]
        self.card = None
        stack.callback(self.eject_card)

    def fill_card(self, card):
        for name in CLIP_NAMES:
            (card / name).unlink(missing_ok=True)
            (card / name).write_bytes(self.random.randbytes(CLIP_SIZE))
            os.utime(card / name, (10**9, 10**9))
        return hash_files(card)

    def eject_card(self):
        if self.card:
            subprocess.run(["umount", "--lazy", self.path], check=True)
        self.card = None

    def insert_card(self, card):
        self.eject_card()
        mount_volume(card, self.path)
        self.card = card

    def start_round(self):
        """Returns the content of the card in the reader."""
        self.eject_card()
        self.fill_card(self.cards[1])
        content = self.fill_card(self.cards[0])
        self.insert_card(self.cards[0])
        return content

    def apply_event(self, event):
        self.eject_card()
        if event == "refill":
            self.fill_card(self.cards[0])
        if event != "eject":
            self.insert_card(self.cards[event == "exchange"])

    def build_options(self, mode, project):
        options = ["--into", project, *mode]
        return [*options, self.directory / f"copy-{project}"] if "--copy-to" in mode else options

    def fetch_hashes(self, name):
        output = self.directory / "output"
        shutil.rmtree(output, ignore_errors=True)
        self.client.try_command("get", name, output)
        return hash_files(output)


@pytest.mark.parametrize("mode", MODES)
def test_put(stack, directory, mode):
    reader = CardReader(stack, directory, len(mode) + ("--update" in mode))
    network, client = reader.network, reader.client
    for index, event in enumerate(EVENTS * 3):
        own, project = reader.start_round(), f"Film{index}"
        arguments = ("put", reader.path, *reader.build_options(mode, project), "--verify")
        fault = reader.random.choice(("none", "kill", "outage"))
        if fault == "outage":
            network.stop_nodes()
        process = network.start_command(client, *arguments, *BANDWIDTH_LIMIT, "--retry-for", "5m")
        time.sleep(reader.random.uniform(0, MAX_DELAY_S))
        process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        # The stopped command may hold the home's lock, so that this fails.
        entries = client.try_command("ls").output.get("entries", [{"name": project}])
        precedes_verdict = fault != "none" or project not in {entry["name"] for entry in entries}
        reader.apply_event(event)
        present = hash_files(reader.path)
        if fault == "outage":
            network.start_nodes()
        if fault == "kill":
            process.wait()
            process = network.start_command(client, *arguments)
        process.send_signal(signal.SIGCONT)
        outcome = network.wait_for_outcome(process, TIMEOUT_S)
        context = f"{event}, {fault}: {outcome.output}"
        print(event, fault, outcome.exit_status, outcome.get_error_code())
        if event == "remount":
            assert outcome.exit_status == 0, context
        if outcome.exit_status == 0 or outcome.output.get("erase_check") == "other_card":
            saved = reader.fetch_hashes(f"{project}/{outcome.output['path']}")
            # After a kill, an update adds the next card to the first.
            assert saved in (own, present, own | present if fault == "kill" else own), context
            if outcome.output["safe_to_erase"] and precedes_verdict:
                assert (present or own) <= saved, context


@pytest.mark.parametrize("mode", MODES)
def test_queued_job(stack, directory, mode):
    reader = CardReader(stack, directory, len(mode) + ("--update" in mode))
    client = reader.client
    daemon = stack.enter_context(run_client_daemon(client, *BANDWIDTH_LIMIT))
    for index, event in enumerate(EVENTS * 2):
        own, project = reader.start_round(), f"Film{index}"
        fault = reader.random.choice(("none", "kill", "outage"))
        if fault == "outage":
            reader.network.stop_nodes()
        job_id = add_job(client, reader.path, *reader.build_options(mode, project), "--verify")
        time.sleep(reader.random.uniform(0, MAX_DELAY_S))
        daemon.send_signal(signal.SIGSTOP)
        reader.apply_event(event)
        if fault == "kill":
            daemon.kill()
            daemon.start()
        daemon.send_signal(signal.SIGCONT)
        if fault == "outage":
            reader.network.start_nodes()
        job = wait_for_job(client, job_id, (*ENDED_STATES, "waiting"), 20)
        # A refilled card never returns.
        if event != "refill":
            if job["state"] not in ENDED_STATES and event != "remount":
                daemon.send_signal(signal.SIGSTOP)
                reader.insert_card(reader.cards[0])
                daemon.send_signal(signal.SIGCONT)
            job = wait_for_job(client, job_id, ENDED_STATES, TIMEOUT_S)
            assert job["state"] == "saved", f"{event}, {fault}: {job}"
        elif job["state"] not in ENDED_STATES:
            client.try_command("queue", "cancel", job_id)
        print(event, fault, job["state"])
        saved = reader.fetch_hashes(project)
        assert saved == own if job["state"] == "saved" else saved <= own, f"{event}, {fault}: {job}"


def test_watch(stack, directory):
    reader = CardReader(stack, directory, 1)
    client = reader.client
    reader.start_round()
    client.run_command("watch", "add", reader.path, "--into", "Film", "--settle", "1s")
    daemon = stack.enter_context(run_client_daemon(client, *BANDWIDTH_LIMIT))
    # After eight jobs, a watch delays small ones by minutes.
    for event in EVENTS:
        if event in ("exchange", "remount"):
            reader.network.stop_nodes()
        time.sleep(reader.random.uniform(1, 2 * MAX_DELAY_S))
        daemon.send_signal(signal.SIGSTOP)
        reader.apply_event(event)
        daemon.send_signal(signal.SIGCONT)
        if event in ("exchange", "remount"):
            reader.network.start_nodes()
        if reader.random.random() < 0.5:
            daemon.kill()
            daemon.start()
    for card in reader.cards:
        reader.insert_card(card)
        expected = hash_files(card)
        wait_until(
            lambda expected=expected: expected <= reader.fetch_hashes("Film"),
            2 * TIMEOUT_S,
            f"the clips of {card} are saved",
            1,
        )
