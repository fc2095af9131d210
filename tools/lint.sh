#!/usr/bin/env bash
# Runs clang-format, clang-tidy, ruff, mypy and Biome, and checks links and that system code stays in
# src/common/platform. Needs the release build's compilation database.
# Usage: lint.sh [PATH...]    (default: the whole repository)
set -euo pipefail
cd "$(dirname "$0")/.."

# Arguments: EXTENDED_REGEX. Prints the matching tracked and untracked files under the given paths.
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | { grep -E "$1" || true; }
}

# Prints the lines of the product, outside src/common/platform, that depend on the operating system:
# conditional compilation, and C headers other than those of the libraries in tools/packages.
list_system_dependencies() {
  local libraries='absl|csv|fmt|fuse_lowlevel|google|isa-l|libpq-fe|miniupnpc|natpmp|openssl|sodium'
  libraries+='|gmock|gtest|spdlog|sqlite3|toml[+]+|utf8proc|wire|xxhash|zlib'
  list_files '^src/.*\.[ch]pp$' | grep -vE '^src/common/platform/|_(test|fixture|campaign)\.[ch]pp$' |
    xargs -r grep -HnP "^\s*#\s*(if|include\s*[<\"](?!($libraries)[./]).*\.h[>\"])" || true
}

paths=("$@")
status=0
if list_system_dependencies | grep .; then
  echo 'Move these into src/common/platform; see docs/reference/platforms.md.'
  status=1
fi
list_files '\.[ch]pp$' | xargs -r clang-format-19 --dry-run --Werror || status=1
list_files '\.py$' | xargs -r ruff format --check || status=1
list_files '\.py$' | xargs -r ruff check || status=1
list_files '\.py$' | { grep -vE '(^|/)(test_[^/]*|conftest)\.py$' || true; } |
  xargs -r /usr/bin/python3 -m mypy || status=1
list_files '\.md$' | xargs -r /usr/bin/python3 tools/check_links.py || status=1
list_files '\.js$' | xargs -r biome lint --error-on-warnings || status=1
# The files of other systems need those systems' headers.
list_files '\.cpp$' | { grep -vE '/(macos|other_systems|windows)/' || true; } |
  xargs -r /usr/bin/python3 tools/run_clang_tidy.py --jobs "${JOBS:-$(nproc)}" || status=1
exit "$status"
