#!/usr/bin/env bash
# Builds the client's libraries for another system, from Debian's source packages, with zig as the
# compiler. Installs them and a CMake toolchain file in build/cross/SYSTEM. Skips what is built.
# Usage: build_dependencies.sh windows|macos
set -euo pipefail
cd "$(dirname "$0")/../.."

system=$1
repository=$PWD
cross_directory=$PWD/build/cross
prefix=$cross_directory/$system
job_count=${JOBS:-$(nproc)}
case $system in
  windows)
    zig_target=x86_64-windows-gnu host=x86_64-w64-mingw32 cmake_system=Windows
    openssl_options=(mingw64)
    vector_options=(-mssse3)
    ;;
  macos)
    zig_target=aarch64-macos.13.3 host=aarch64-apple-darwin cmake_system=Darwin
    # zig has no CommonCrypto headers, so OpenSSL seeds itself from getentropy(2).
    openssl_options=(darwin64-arm64-cc -DOPENSSL_NO_APPLE_CRYPTO_RANDOM)
    vector_options=()
    ;;
esac

install_toolchain() {
  # Debian 12's CMake does not identify zig.
  [ -x "$cross_directory/toolchain/bin/zig" ] || micromamba create --yes --quiet \
    --prefix "$cross_directory/toolchain" --channel conda-forge zig=0.15.2 'cmake=3.31'
  mkdir -p "$prefix"/{bin,include,lib/pkgconfig,licenses}
  ln -sf "$cross_directory/toolchain/bin/cmake" "$prefix/bin/cmake"
  local tool
  for tool in "cc -target $zig_target -g0" "c++ -target $zig_target -g0" ar ranlib rc; do
    cat > "$prefix/bin/${tool%% *}" << EOF
#!/bin/sh
export ZIG_GLOBAL_CACHE_DIR="$cross_directory/cache" ZIG_LOCAL_CACHE_DIR="$cross_directory/cache"
exec "$cross_directory/toolchain/bin/zig" $tool "\$@"
EOF
    chmod +x "$prefix/bin/${tool%% *}"
  done
  cat > "$prefix/toolchain.cmake" << EOF
set(CMAKE_SYSTEM_NAME $cmake_system)
set(CMAKE_SYSTEM_PROCESSOR ${host%%-*})
set(CMAKE_C_COMPILER "$prefix/bin/cc")
set(CMAKE_CXX_COMPILER "$prefix/bin/c++")
set(CMAKE_AR "$prefix/bin/ar")
set(CMAKE_RANLIB "$prefix/bin/ranlib")
set(CMAKE_RC_COMPILER "$prefix/bin/rc")
set(CMAKE_INSTALL_NAME_TOOL false)  # Nothing is linked dynamically.
set(CMAKE_LINK_DEPENDS_USE_LINKER OFF)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_PREFIX_PATH "$prefix")
set(CMAKE_FIND_ROOT_PATH "$prefix")
foreach(kind IN ITEMS INCLUDE LIBRARY PACKAGE)
  set(CMAKE_FIND_ROOT_PATH_MODE_\${kind} ONLY)
endforeach()
set(ENV{PKG_CONFIG_LIBDIR} "$prefix/lib/pkgconfig")
EOF
}

# Arguments: SOURCE_DIRECTORY [OPTION]...
configure_with_cmake() {
  "$prefix/bin/cmake" -S "$1" -B . -G Ninja --toolchain "$prefix/toolchain.cmake" \
    -DCMAKE_BUILD_TYPE=Release -DCMAKE_INSTALL_PREFIX="$prefix" -DCMAKE_INSTALL_LIBDIR=lib \
    -DCMAKE_CXX_STANDARD=17 -DBUILD_SHARED_LIBS=OFF -DBUILD_TESTING=OFF "${@:2}"
}

# Arguments: SOURCE_DIRECTORY [OPTION]...
install_with_cmake() {
  configure_with_cmake "$@"
  ninja -j "$job_count" install
}

# Arguments: PACKAGE SOURCE_DIRECTORY. Runs in an empty build directory.
install_package() {
  local tools=("CC=$prefix/bin/cc" "AR=$prefix/bin/ar" "RANLIB=$prefix/bin/ranlib")
  case $1 in
    openssl)
      "$2/Configure" "${openssl_options[@]}" no-shared no-tests no-module no-engine no-legacy \
        no-autoload-config --prefix="$prefix" --libdir=lib "${tools[@]}"
      make -j "$job_count" build_libs
      make install_dev
      ;;
    libsodium)
      [ -x "$2/configure" ] || autoreconf --force --install "$2"
      "$2/configure" --host=$host --prefix="$prefix" --disable-shared CFLAGS=-O2 "${tools[@]}"
      make -j "$job_count" install
      ;;
    sqlite3)
      "$2/configure"
      make sqlite3.c
      "$prefix/bin/cc" -O2 -c sqlite3.c -o sqlite3.o
      "$prefix/bin/ar" rcs "$prefix/lib/libsqlite3.a" sqlite3.o
      cp sqlite3.h "$prefix/include"
      ;;
    protobuf)
      configure_with_cmake "$2" -Dprotobuf_BUILD_TESTS=OFF -Dprotobuf_BUILD_PROTOC_BINARIES=OFF
      ninja -j "$job_count" libprotobuf-lite
      "$prefix/bin/cmake" --install . --component libprotobuf-lite
      "$prefix/bin/cmake" --install . --component protobuf-headers
      # FindProtobuf requires the full library, which nothing links.
      ln -sf libprotobuf-lite.a "$prefix/lib/libprotobuf.a"
      ;;
    libisal)
      # The portable C code makes the tables and matrices. OpenSSL has a gf_mul of its own.
      for source in "$2/erasure_code/ec_base.c" "$repository/tools/cross/isal_vector.c"; do
        "$prefix/bin/cc" -O3 "${vector_options[@]}" -Dgf_mul=isal_gf_mul -I "$2/include" -c "$source" \
          -o "$(basename "$source" .c).o"
      done
      rm -f "$prefix/lib/libisal.a"
      "$prefix/bin/ar" rcs "$prefix/lib/libisal.a" ./*.o
      install -D -m 644 -t "$prefix/include/isa-l" "$2"/include/{erasure_code,gf_vect_mul}.h
      printf 'Name: libisal\nDescription:\nVersion: 2\nLibs: -L%s -lisal\n' "$prefix/lib" \
        > "$prefix/lib/pkgconfig/libisal.pc"
      ;;
    zlib)
      # zlib 1.2 takes TARGET_OS_MAC for a sign of classic Mac OS.
      env "${tools[@]}" CFLAGS='-O2 -fno-define-target-os-macros' \
        "$2/configure" --static --prefix="$prefix"
      make -j "$job_count" install
      ;;
    cli11) install_with_cmake "$2" -DCLI11_BUILD_{TESTS,EXAMPLES,DOCS}=OFF ;;
    fmtlib) install_with_cmake "$2" -DFMT_{TEST,DOC}=OFF ;;
    nlohmann-json3) install_with_cmake "$2" -DJSON_BuildTests=OFF ;;
    pugixml | utf8proc) install_with_cmake "$2" ;;
    spdlog) install_with_cmake "$2" -DSPDLOG_FMT_EXTERNAL=ON -DSPDLOG_BUILD_EXAMPLE=OFF ;;
    xxhash) install_with_cmake "$2/cmake_unofficial" -DXXHASH_BUILD_XXHSUM=OFF ;;
  esac
}

install_toolchain
# Only the headers of Abseil and Boost are used.
for name in absl boost; do ln -sfn "/usr/include/$name" "$prefix/include/$name"; done
cp /usr/share/doc/libabsl-dev/copyright "$prefix/licenses/abseil.txt"
printf 'add_library(absl::%s INTERFACE IMPORTED)\n' any_invocable btree > "$prefix/abslConfig.cmake"
for package in cli11 fmtlib nlohmann-json3 pugixml spdlog utf8proc xxhash protobuf sqlite3 \
  libsodium openssl libisal zlib; do
  [ -e "$prefix/licenses/$package.txt" ] && continue
  echo "Building $package for $system; the log is $prefix/$package.log"
  rm -rf "$prefix/build"
  mkdir "$prefix/build"
  (
    tools/cross/fetch_source.sh "$package"
    cd "$prefix/build"
    install_package "$package" "$cross_directory/sources/$package"
  ) > "$prefix/$package.log" 2>&1
  # The archive needs the license, which also marks the package as built.
  cp "$cross_directory/sources/$package/debian/copyright" "$prefix/licenses/$package.txt"
done
rm -rf "$prefix/build"
