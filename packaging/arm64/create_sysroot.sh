#!/usr/bin/env bash
# Extracts Debian's arm64 builds of the libraries in tools/packages/build.txt.
# Usage: create_sysroot.sh DIRECTORY
set -euo pipefail
sysroot=$(realpath --canonicalize-missing "$1")
packages=$(grep -- '-dev$' "$(dirname "$0")/../../tools/packages/build.txt" | paste --serial --delimiters=,)

rm -rf "$sysroot"
mkdir -p "$sysroot"
mmdebstrap --quiet --variant=extract --architectures=arm64 --skip=essential/unlink,cleanup \
  --include="libstdc++-12-dev,$packages" bookworm - |
  tar --extract --directory="$sysroot" --exclude=./dev

# An absolute symbolic link would lead to this machine's files.
find "$sysroot" -type l -lname '/*' | while read -r link; do
  ln --symbolic --force --no-dereference --relative "$sysroot$(readlink "$link")" "$link"
done
# The package and version that provide each library, for dpkg-shlibdeps.
for archive in "$sysroot"/var/cache/apt/archives/*.deb; do
  dpkg-deb --info "$archive" shlibs 2>/dev/null || true
done >"$sysroot/shlibs.partial"
rm -r "$sysroot/var"
mv "$sysroot/shlibs.partial" "$sysroot/shlibs"
