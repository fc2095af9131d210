#!/usr/bin/env bash
# Runs one make for each argument at the same time, then prints their outputs in order. The release
# build must be current. An argument is a list of goals, which its make builds in turn.
# Usage: make_concurrently.sh GOALS...
set -euo pipefail
cd "$(dirname "$0")/.."
log_directory=$(mktemp -d build/logs.XXXXXX)

process_ids=()
for goals in "$@"; do
  read -ra arguments <<<"$goals"
  (
    trap 'echo "make $goals ended after $SECONDS s"' EXIT
    make --keep-going --old-file=release "${arguments[@]}"
  ) >"$log_directory/${#process_ids[@]}" 2>&1 &
  process_ids+=($!)
done

echo "Running concurrently, with logs in $log_directory: $*"
status=0
for index in "${!process_ids[@]}"; do
  wait "${process_ids[index]}" || status=1
  cat "$log_directory/$index"
done
exit "$status"
