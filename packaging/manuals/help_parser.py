"""Parses the help format of CLI11."""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

# An entry is indented by two spaces. Its description starts in this column, on the same line or on
# the next one.
_DESCRIPTION_COLUMN = 30


@dataclass(frozen=True)
class Entry:
    """An option, a positional argument or a subcommand."""

    names: list[str]
    value_type: str
    description: str


@dataclass(frozen=True)
class Command:
    words: list[str]  # The program's name, then the names of the subcommands.
    description: str
    usage: str
    positionals: list[Entry]
    options: list[Entry]
    inherited_options: list[Entry]
    subcommands: list[Entry]
    example: str

    @property
    def name(self) -> str:
        return " ".join(self.words)


def read_commands(launcher: list[str]) -> list[Command]:
    """Returns the root command and all subcommands, each parent before its children.

    The last word of `launcher` is the path of the program.
    """
    return _read_command_tree(launcher, [], [])


def _read_command_tree(
    launcher: list[str], path: list[str], inherited: list[Entry]
) -> list[Command]:
    text = subprocess.check_output([*launcher, *path, "--help"], text=True)
    description, _, remainder = text.partition("\nUsage: ")
    usage, _, remainder = remainder.partition("\n")
    parts = re.split(r"^(\w[\w ]*):\n", remainder, flags=re.MULTILINE)
    sections = dict(zip(parts[1::2], parts[2::2], strict=True))
    example = sections.pop("Example", "").strip()
    positionals = _parse_entries(sections.pop("Positionals", ""))
    subcommands = _parse_entries(sections.pop("Subcommands", ""))
    options = [item for item in _parse_entries("".join(sections.values())) if item not in inherited]
    words = [Path(launcher[-1]).name, *path]
    commands = [
        Command(words, description, usage, positionals, options, inherited, subcommands, example)
    ]
    for subcommand in subcommands:
        commands += _read_command_tree(launcher, [*path, subcommand.names[0]], inherited + options)
    return commands


def _parse_entries(section: str) -> list[Entry]:
    entries = []
    for block in re.findall(r"^  \S.*(?:\n {3,}.*)*", section, flags=re.MULTILINE):
        first_line, _, continuation = block.partition("\n")
        split_index = len(first_line) if continuation else _DESCRIPTION_COLUMN
        names, _, value_type = block[:split_index].strip().partition(" ")
        entries.append(Entry(names.split(","), value_type, " ".join(block[split_index:].split())))
    return entries
