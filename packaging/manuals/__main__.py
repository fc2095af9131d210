"""Usage: python3 -m manuals PROGRAM_PATH SHARE_DIRECTORY [EMULATOR [ARGUMENT...]]"""

import gzip
import subprocess
import sys
from pathlib import Path

from .completion import format_bash_completion, format_fish_completion, format_zsh_completion
from .help_parser import read_commands
from .man_page import format_man_page


def write_manuals(program: Path, share_directory: Path, emulator: list[str]) -> None:
    commands = read_commands([*emulator, str(program)])
    version = subprocess.check_output([*emulator, program, "--version"], text=True).strip()
    man_page = gzip.compress(format_man_page(commands, version).encode(), mtime=0)
    name = program.name
    for relative_path, content in {
        f"bash-completion/completions/{name}": format_bash_completion(commands).encode(),
        f"fish/vendor_completions.d/{name}.fish": format_fish_completion(commands).encode(),
        f"zsh/vendor-completions/_{name}": format_zsh_completion(commands).encode(),
        f"man/man1/{name}.1.gz": man_page,
    }.items():
        path = share_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


if __name__ == "__main__":
    write_manuals(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
