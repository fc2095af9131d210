#!/usr/bin/env bash
# Cross-compiles the client into build/SYSTEM/bin, and packs it with its guide in build/SYSTEM.
# Usage: build_client.sh windows|macos
set -euo pipefail
cd "$(dirname "$0")/../.."

system=$1
prefix=$PWD/build/cross/$system
tools/cross/build_dependencies.sh "$system"
"$prefix/bin/cmake" -S . -B "build/$system" -G Ninja --log-level=WARNING \
  -DCMAKE_TOOLCHAIN_FILE="$prefix/toolchain.cmake" -DCMAKE_BUILD_TYPE=Release -DBUILD_TESTING=OFF \
  -DCMAKE_CXX_FLAGS_RELEASE='-O2 -DNDEBUG' -DCMAKE_EXE_LINKER_FLAGS=-s --no-warn-unused-cli -Wno-dev
ninja -C "build/$system" -j "${JOBS:-$(nproc)}" client_archive
echo "Wrote" "build/$system"/larkspur-*.zip
