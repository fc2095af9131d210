#!/usr/bin/env bash
# Runs a link command with the static library in place of each shared one.
# Usage: link_statically.sh COMPILER ARGUMENT...
set -euo pipefail
command=()
for argument; do
  if [[ $argument =~ /lib([^/]+)\.so[.0-9]*$ ]]; then
    argument=-l${BASH_REMATCH[1]}
  fi
  command+=("$argument")
done
exec "${command[@]}" -static-pie -s -Wl,--gc-sections
