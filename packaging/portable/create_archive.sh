#!/usr/bin/env bash
# Copies the static programs of a build to build/portable/bin, and packs them with their manuals and
# the licenses of their libraries.
# Usage: create_archive.sh amd64|arm64 BUILD_DIRECTORY
set -euo pipefail
build_directory=$(realpath "$2")
cd "$(dirname "$0")/../.."

version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build_directory/CMakeCache.txt")
name=larkspur-$version-linux-$1
staging_directory=build/portable/$name
document_directory=$staging_directory/share/doc/larkspur
rm -rf build/portable/bin "$staging_directory"
mkdir -p "$document_directory"
cp -r "$build_directory/portable/bin" build/portable
cp -r "$build_directory/portable/bin" "$staging_directory"
cp -r "$build_directory/portable/licenses" docs/. "$document_directory"
cp -r "$build_directory"/packaging/larkspur{,-node,-ledger}/. "$staging_directory/share"
for package in libc6-dev libstdc++-12-dev $(grep -- '-dev$' tools/packages/build.txt); do
  cp "/usr/share/doc/$package/copyright" "$document_directory/licenses/${package%-dev}.txt"
done
install -D -t "$staging_directory/sbin" packaging/node/larkspur-node-setup
install -D -m 644 -t "$staging_directory/lib/systemd/system" \
  "$build_directory"/packaging/larkspur-node{,@}.service
tar --create --gzip --owner=:0 --group=:0 --file="build/portable/$name.tar.gz" \
  --directory=build/portable "$name"
rm -r "$staging_directory"
echo "Wrote build/portable/$name.tar.gz"
