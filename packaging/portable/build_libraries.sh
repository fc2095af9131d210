#!/usr/bin/env bash
# Builds, from Debian's source packages, the static libraries that Debian does not ship. Installs
# them in PREFIX/lib, and skips those that are built.
# Usage: build_libraries.sh amd64|arm64 PREFIX
set -euo pipefail
prefix=$(realpath --canonicalize-missing "$2")
cd "$(dirname "$0")/../.."

job_count=${JOBS:-$(nproc)}
case $1 in
  amd64) processor=x86_64 sysroot=/ ;;
  arm64) processor=aarch64 sysroot=$PWD/build/arm64-sysroot ;;
  *) echo "ARCH is '$1', but must be amd64 or arm64" >&2 && exit 2 ;;
esac
compiler="clang-19 --target=$processor-linux-gnu --sysroot=$sysroot -O2 -fPIC"

# Arguments: NAME COMPILER_ARGUMENT...
compile_library() {
  $compiler -std=c++17 -DNDEBUG -c "${@:2}"
  ar rcs "$prefix/lib/lib$1.a" ./*.o
}

# Arguments: PACKAGE. Runs in a copy of its source.
install_package() {
  case $1 in
    fmtlib) compile_library fmt -Iinclude src/{format,os}.cc ;;
    spdlog) compile_library spdlog -Iinclude -DSPDLOG_{COMPILED_LIB,FMT_EXTERNAL} src/*.cpp ;;
    tomlplusplus) compile_library tomlplusplus -Iinclude src/toml.cpp ;;
    libisal)
      # A position-independent program cannot have these absolute addresses.
      sed -Ei 's/ldr\s+(\w+), *=(\w+)/adrp \1, \2; add \1, \1, :lo12:\2/' erasure_code/aarch64/*.S
      # OpenSSL has a gf_mul of its own.
      make -f Makefile.unx -j "$job_count" lib units=erasure_code host_cpu=$processor \
        arch="${processor/x86_64/}" CC="$compiler -Dgf_mul=isal_gf_mul" AR=ar
      cp bin/isa-l.a "$prefix/lib/libisal.a"
      ;;
    postgresql-15)
      # Debian's libpq.a needs Kerberos, which has no static library.
      ./configure --host=$processor-linux-gnu --with-ssl=openssl --without-{readline,zlib} \
        --with-system-tzdata=/usr/share/zoneinfo CC="$compiler" LDFLAGS=-fuse-ld=lld
      # Its Makefile generates headers only at the top level of make.
      MAKELEVEL=0 make -j "$job_count" -C src/interfaces/libpq all-static-lib
      cp src/interfaces/libpq/libpq.a "$prefix/lib"
      ar qs "$prefix/lib/libpq.a" src/{common,port}/*_shlib.o
      ;;
  esac
}

mkdir -p "$prefix"/{lib,licenses}
for package in fmtlib spdlog tomlplusplus libisal postgresql-15; do
  [[ ! -e $prefix/licenses/$package.txt ]] || continue
  echo "Building $package for $1; the log is $prefix/$package.log"
  rm -rf "$prefix/source"
  (
    tools/cross/fetch_source.sh $package
    cp -a build/cross/sources/$package "$prefix/source"
    cd "$prefix/source"
    install_package $package
  ) > "$prefix/$package.log" 2>&1
  # The archive needs the license, which also marks the package as built.
  cp "$prefix/source/debian/copyright" "$prefix/licenses/$package.txt"
done
rm -rf "$prefix/source"
