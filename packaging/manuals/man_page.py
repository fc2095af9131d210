"""Formats one man page for a program and all of its subcommands."""

from .help_parser import Command, Entry

_PROGRAMS = ("larkspur", "larkspur-ledger", "larkspur-node")
_EXIT_STATUSES = [
    Entry(["0"], "", "Success"),
    Entry(["1"], "", "Failure"),
    Entry(["2"], "", "Invalid command line or configuration"),
    Entry(["75"], "", "Temporary failure; the same command can succeed later"),
]


def format_man_page(commands: list[Command], version: str) -> str:
    root, *subcommands = commands
    lines = [f'.TH {root.name.upper()} 1 "" "{version}" "Larkspur"', ".nh", ".ad l"]
    lines += [".SH NAME", f"{root.name} \\- {_escape(root.description)}"]
    lines += [".SH SYNOPSIS", _escape(root.usage), *_format_example(root)]
    lines += [".SH OPTIONS", "Every command accepts these.", *_format_entries(root.options)]
    lines.append(".SH COMMANDS")
    for command in subcommands:
        lines += [f".SS {_escape(command.usage)}", _escape(command.description)]
        lines += _format_entries(command.positionals + command.options) + _format_example(command)
    lines += [".SH EXIT STATUS", *_format_entries(_EXIT_STATUSES)]
    others = [f"\\fB{name}\\fR(1)" for name in _PROGRAMS if name != root.name]
    lines += [".SH SEE ALSO", ", ".join([*others, f"\\fI/usr/share/doc/{root.name}/\\fR"])]
    return "\n".join(lines) + "\n"


def _escape(text: str) -> str:
    escaped = text.replace("\\", "\\e").replace("-", "\\-").replace("'", "\\(aq")
    return "\\&" + escaped.replace("\n", "\n\\&")


def _format_entries(entries: list[Entry]) -> list[str]:
    return [
        f".TP\n\\fB{_escape(', '.join(entry.names))}\\fR \\fI{_escape(entry.value_type)}\\fR\n"
        + _escape(entry.description)
        for entry in entries
    ]


def _format_example(command: Command) -> list[str]:
    return [".PP", "Example:", ".RS 4", _escape(command.example), ".RE"] if command.example else []
