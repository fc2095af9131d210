"""Formats completion scripts for bash, zsh and fish.

Each script finds the current command by following the words that name a subcommand, offers that
command's options and subcommands, and otherwise completes file names.
"""

import shlex

from .help_parser import Command, Entry

_BASH_TEMPLATE = """\
{function}() {{
  local command={program} word subcommands options current=${{COMP_WORDS[COMP_CWORD]}}
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    case "$command $word" in {patterns}) command+=" $word" ;; esac
  done
  case $command in
{cases}
  esac
  [[ $current == -* ]] || options=$subcommands
  [[ " {value_flags} " == *" ${{COMP_WORDS[COMP_CWORD-1]}} "* ]] && return
  mapfile -t COMPREPLY < <(compgen -W "$options" -- "$current")
}}
complete -o default -F {function} {program}
"""

_ZSH_TEMPLATE = """\
#compdef {program}
local command={program} word
local -a subcommands flags
for word in ${{words[2,CURRENT-1]}}; do
  case "$command $word" in {patterns}) command+=" $word" ;; esac
done
case $command in
{cases}
esac
if [[ " {value_flags} " == *" $words[CURRENT-1] "* ]]; then
  _files
elif [[ $PREFIX == -* ]]; then
  _describe option flags
else
  _describe command subcommands || _files
fi
"""

_FISH_TEMPLATE = """\
function {function}_is_command
  set -l command {program}
  for word in (commandline -opc)
    contains -- "$command $word" {names}; and set command "$command $word"
  end
  test "$command" = "$argv"
end
{rules}
"""


def format_bash_completion(commands: list[Command]) -> str:
    cases = [
        f"    '{command.name}') subcommands='{_join_names(command.subcommands)}' "
        f"options='{_join_names(_list_options(command))}' ;;"
        for command in commands
    ]
    return _fill_template(_BASH_TEMPLATE, commands, cases="\n".join(cases))


def format_zsh_completion(commands: list[Command]) -> str:
    def join_items(entries: list[Entry]) -> str:
        return shlex.join(f"{name}:{item.description}" for item in entries for name in item.names)

    cases = [
        f"  '{command.name}') subcommands=({join_items(command.subcommands)}) "
        f"flags=({join_items(_list_options(command))}) ;;"
        for command in commands
    ]
    return _fill_template(_ZSH_TEMPLATE, commands, cases="\n".join(cases))


def format_fish_completion(commands: list[Command]) -> str:
    rules = []
    for command in commands:
        condition = f"{_get_function_name(command)}_is_command {command.name}"
        prefix = ["complete", "-c", command.words[0], "-n", condition]
        for entry in command.subcommands:
            rules.append([*prefix, "-f", "-a", entry.names[0], "-d", entry.description])
        for entry in _list_options(command):
            flags = [f"-{'l' if n.startswith('--') else 's'}{n.lstrip('-')}" for n in entry.names]
            rules.append([*prefix, *flags, *["-r"] * _has_value(entry), "-d", entry.description])
    return _fill_template(_FISH_TEMPLATE, commands, rules="\n".join(map(shlex.join, rules)))


def _fill_template(template: str, commands: list[Command], **fields: str) -> str:
    names = [shlex.quote(command.name) for command in commands[1:]]
    value_options = [item for command in commands for item in command.options if _has_value(item)]
    return template.format(
        program=commands[0].name,
        function=_get_function_name(commands[0]),
        names=" ".join(names),
        patterns=" | ".join(names),
        value_flags=_join_names(value_options),
        **fields,
    )


def _get_function_name(command: Command) -> str:
    return "_" + command.words[0].replace("-", "_")


def _list_options(command: Command) -> list[Entry]:
    return command.options + command.inherited_options


def _has_value(option: Entry) -> bool:
    """CLI11 also prints constraints, such as "Needs: --other", after a flag without a value."""
    return bool(option.value_type) and not option.value_type.startswith(("Needs:", "Excludes:"))


def _join_names(entries: list[Entry]) -> str:
    return " ".join(name for entry in entries for name in entry.names)
