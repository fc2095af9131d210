#!/usr/bin/python3
"""Times the commands of a team as its project grows, with the client's CPU time beside each."""

import argparse
import os
import resource
import tempfile
import time
from pathlib import Path

from harness.devnet import Client, Devnet, run_devnet

MIB = 1 << 20
TEAM = ("--team", "Production")
CARDS_PER_DAY = 25


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_command(title: str, client: Client, *arguments: object) -> None:
    start_time, start_cpu_s = time.monotonic(), get_child_cpu_seconds()
    client.run_command(*arguments)
    cpu_s = get_child_cpu_seconds() - start_cpu_s
    print(f"  {title}: {time.monotonic() - start_time:.2f} s, CPU {cpu_s:.2f} s", flush=True)


def write_card(directory: Path, clip_count: int = 1, clip_size: int = 1000) -> Path:
    directory.mkdir(parents=True)
    for index in range(clip_count):
        (directory / f"{index}.mov").write_bytes(os.urandom(clip_size))
    return directory


class Production:
    def __init__(self, devnet: Devnet, directory: Path) -> None:
        self.devnet, self.directory = devnet, directory
        self.member_count, self.card_count = 1, 0
        self.owner = devnet.create_client(directory / "owner")
        self.account = self.owner.run_command("team", "create", TEAM[1])["account"]
        self.owner.run_command("wallet", "transfer", self.account, 10**8, "--reference", "funding")
        self.writer = self.add_member("writer")

    def add_member(self, role: str) -> Client:
        self.member_count += 1
        member = self.devnet.create_client(self.directory / f"member{self.member_count}")
        self.owner.run_command("team", "add", TEAM[1], member.get_account(), "--role", role)
        member.run_command("team", "join", self.account)
        return member

    def write_next_card(self) -> Path:
        self.card_count += 1
        return write_card(self.directory / "cards" / f"A{self.card_count:05}")

    def grow_team(self, member_count: int, card_count: int) -> None:
        while self.member_count < member_count:
            self.add_member("reader")
        while self.card_count < card_count:
            day = f"Film/Day{self.card_count // CARDS_PER_DAY}"
            count = min(CARDS_PER_DAY, card_count - self.card_count)
            cards = [self.write_next_card() for _ in range(count)]
            self.writer.run_command("put", *cards, "--into", day, *TEAM)

    def measure_commands(self) -> None:
        print(f"{self.member_count} members, {self.card_count} cards")
        owner, reader = self.owner, self.add_member("reader")
        measure_command("a new member's first ls", reader, "ls", *TEAM)
        measure_command("ls", reader, "ls", *TEAM)
        owner.run_command("ls", *TEAM)
        card = self.write_next_card()
        measure_command("a writer's put", self.writer, "put", card, "--into", "Film/Day0", *TEAM)
        measure_command("mv", owner, "mv", f"Film/Day0/{card.name}", "Film/Moved", *TEAM)
        measure_command("undo", owner, "undo", "Film", *TEAM)
        measure_command("team list", owner, "team", "list", TEAM[1])
        account = reader.get_account()
        measure_command("team add", owner, "team", "add", TEAM[1], account, "--role", "writer")
        measure_command("team remove", owner, "team", "remove", TEAM[1], account)
        transfer = ("wallet", "transfer", account, 1, "--reference", self.card_count)
        measure_command("wallet transfer", owner, *transfer, *TEAM)
        measure_command("wallet statement", owner, "wallet", "statement", *TEAM)

    def measure_update(self, clip_count: int, clip_size: int) -> None:
        print(f"put --update of {clip_count} saved clips of {clip_size} bytes")
        card = write_card(self.directory / f"clips{clip_count}", clip_count, clip_size)
        put = ("put", card, "--into", card.name, "--update", *TEAM)
        measure_command("saving", self.writer, *put)
        measure_command("another member, with the audit", self.owner, *put)
        measure_command("again", self.owner, *put)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/dev/shm", help="needs 2 GB")
    parser.add_argument("--member-count", type=int, default=100)
    parser.add_argument("--card-count", type=int, default=1000)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        run_devnet(Path(directory) / "network", 7) as devnet,
    ):
        production = Production(devnet, Path(directory))
        production.measure_update(1, 100 * MIB)
        production.measure_update(500, 100_000)
        for size in ((3, 10), (arguments.member_count, arguments.card_count)):
            production.grow_team(*size)
            production.measure_commands()


if __name__ == "__main__":
    main()
