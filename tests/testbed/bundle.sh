#!/bin/bash
# Usage: bundle.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Collects all that a host needs besides Python 3.11 and the C library into one relocatable directory.
set -euo pipefail

build_directory=$1
output_directory=$2
source_directory=$(dirname "$0")

mkdir -p "$output_directory"/{bin,lib,tools,python/testbed}
for program in "$build_directory"/bin/larkspur{,-node,-ledger,-node-dishonest} \
  $(command -v nft ip tc openssl); do
  strip --strip-debug -o "$output_directory/bin/$(basename "$program")" "$program"
done
cp --dereference "$build_directory"/testbed/* "$output_directory/tools"
cp "$source_directory"/*.py "$output_directory/python/testbed"
cp --recursive "$source_directory/../scenarios" "$output_directory"

# The C library must stay the host's own, to match its dynamic linker.
ldd "$output_directory"/{bin,tools}/* | awk '$2 == "=>" { print $3 }' | sort --unique |
  grep --invert-match --extended-regexp '/lib(c|m|dl|rt|pthread|resolv)\.so' |
  xargs cp --dereference --target-directory "$output_directory/lib"

cat >"$output_directory/testbed" <<'SCRIPT'
#!/bin/sh
root=$(dirname "$(readlink -f "$0")")
export PATH="$root/bin:$PATH" LD_LIBRARY_PATH="$root/lib" PYTHONPATH="$root/python"
export TESTBED_PROGRAMS="$root/bin" TESTBED_TOOLS="$root/tools"
exec python3 -B -m testbed "$@"
SCRIPT
chmod +x "$output_directory/testbed"
