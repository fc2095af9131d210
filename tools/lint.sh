#!/usr/bin/env bash
# Runs clang-format, clang-tidy, ruff and mypy. Needs the release build's compilation database.
# Usage: lint.sh [PATH...]    (default: the whole repository)
set -euo pipefail
cd "$(dirname "$0")/.."

# Arguments: EXTENDED_REGEX. Prints the matching tracked and untracked files under the given paths.
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | { grep -E "$1" || true; }
}

paths=("$@")
status=0
list_files '\.[ch]pp$' | xargs -r clang-format-19 --dry-run --Werror || status=1
list_files '\.py$' | xargs -r ruff format --check || status=1
list_files '\.py$' | xargs -r ruff check || status=1
list_files '\.py$' | { grep -vE '(^|/)(test_[^/]*|conftest)\.py$' || true; } |
  xargs -r /usr/bin/python3 -m mypy || status=1
list_files '\.cpp$' | xargs -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy-19 --quiet -p build/release 2>&1 |
  { grep -vE '^[0-9]+ warnings? generated\.$' || true; } || status=1
exit "$status"
