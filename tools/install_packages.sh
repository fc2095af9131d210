#!/usr/bin/env bash
# Installs the missing Debian packages of the named lists in tools/packages/.
# Usage: install_packages.sh LIST...
set -euo pipefail
cd "$(dirname "$0")/packages"

missing_packages=()
for list in "$@"; do
  while read -r package; do
    status=$(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing_packages+=("$package")
  done <"$list.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing: ${missing_packages[*]}" >&2
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}" >/dev/null
