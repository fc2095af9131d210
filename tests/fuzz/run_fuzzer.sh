#!/usr/bin/env bash
# Runs one fuzz target, and prints one line of results or the end of the log of its failure.
# Usage: run_fuzzer.sh BUILD_DIRECTORY SECONDS TARGET
set -euo pipefail
build_directory=$1 duration_s=$2 target=$3
corpus=$build_directory/corpus/$target
mkdir -p "$corpus"

if nice "$build_directory/test/${target}_fuzzer" "$corpus" -artifact_prefix="$corpus-" \
  -max_total_time="$duration_s" -timeout=60 2>"$corpus.log"; then
  echo "$target: $(grep -E '^#[0-9]+\s+DONE' "$corpus.log")"
else
  tail -n 60 "$corpus.log"
  echo "$target: FAILED, see $corpus.log"
  exit 1
fi
