"""Prints the relative links of Markdown files whose target or heading does not exist.

Usage: check_links.py FILE...
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_prose(path: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> Iterator[str]:
    text = re.sub(r"`[^`\n]*`", "", read_prose(path))
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{path}: broken link {link}"


def main() -> int:
    problems = [problem for name in sys.argv[1:] for problem in find_broken_links(Path(name))]
    for problem in problems:
        print(problem)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
