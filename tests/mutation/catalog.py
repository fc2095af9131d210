"""Reads mutations.toml and applies its edits."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str

    def apply_to(self, text: str) -> str:
        if (count := text.count(self.old)) != 1:
            raise ValueError(f"{self.file} contains {self.old!r} {count} times, expected once")
        return text.replace(self.old, self.new)


@dataclass(frozen=True)
class Expectation:
    """Has either `scenario` and `check`, or `test`."""

    scenario: str = ""
    check: str = "verdict"
    status: str = "failed"
    test: str = ""


@dataclass(frozen=True)
class Mutation:
    name: str
    expectations: list[Expectation]
    edits: list[Edit]


def load_mutations() -> list[Mutation]:
    tables = tomllib.loads((DIRECTORY / "mutations.toml").read_text())
    return [
        Mutation(
            name,
            [Expectation(**expectation) for expectation in table["expected"]],
            [Edit(**edit) for edit in table["edits"]],
        )
        for name, table in tables.items()
    ]
