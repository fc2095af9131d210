#!/usr/bin/env bash
# Runs the client's system tests with build/windows/bin/larkspur.exe under Wine. The network, and
# the client that the tests of tests/windows compare it with, are those of build/release.
# Usage: test_windows.sh [PYTEST_ARGUMENT...]    (default: all tests of the client)
set -euo pipefail
cd "$(dirname "$0")/../.."

export LARKSPUR_LINUX_BIN=${LARKSPUR_BIN:-$PWD/build/release/bin}
export LARKSPUR_BIN=$PWD/build/windows/wine/bin
export WINEPREFIX=$PWD/build/windows/wine/prefix WINEDEBUG=-all LC_ALL=C.UTF-8
# Otherwise Wine would download .NET and a browser engine.
export WINEDLLOVERRIDES='mscoree,mshtml='

mkdir -p "$LARKSPUR_BIN" "$WINEPREFIX"
ln -sf "$LARKSPUR_LINUX_BIN"/larkspur-* "$LARKSPUR_BIN"
cat > "$LARKSPUR_BIN/larkspur" << EOF
#!/bin/sh
[ "\$1" = devnet ] && exec "$LARKSPUR_LINUX_BIN/larkspur" "\$@"
set -- /usr/lib/wine/wine64 "$PWD/build/windows/bin/larkspur.exe" "\$@"
case " \$* " in *" ui "* | *" install "*) ;; *) exec "\$@" ;; esac
# Every child inherits Wine's descriptor 2, so the daemon would keep a test's pipe open.
log=\$(mktemp)
trap 'cat "\$log" >&2; rm "\$log"' EXIT
"\$@" 2> "\$log"
EOF
chmod +x "$LARKSPUR_BIN/larkspur"

# Wine's services start once, here, so that they inherit no pipe of a test.
wineserver --persistent
trap 'wineserver --kill' EXIT
wine winecfg -v win10 > "$WINEPREFIX/setup.log" 2>&1

[ $# -gt 0 ] ||
  set -- tests/system/test_{catalog_*,client_*,gateway_*,main_job,paid_once,s3_api,teams}.py tests/windows
PYTHONPATH=tests:tools /usr/bin/python3 -m pytest -q -rsfE -p windows.skips \
  --numprocesses $(((${JOBS:-$(nproc)} + 3) / 4)) --dist loadfile "$@"
