#!/usr/bin/env bash
# Installs, sets up, upgrades and purges the packages. Run it as root on a disposable Debian 12
# machine with systemd.
# Usage: check_services.sh PACKAGE_FILE...
set -euxo pipefail

get_member() { python3 -c "import json, sys; print(json.load(sys.stdin)$1)"; }
get_pid() { systemctl show --value --property=MainPID "$1"; }

apt-get install --yes --no-install-recommends "$@" python3
grep --line-regexp tcp_bbr /usr/lib/modules-load.d/larkspur-node.conf
larkspur devnet up --dir /srv/net --nodes 3
trap 'larkspur devnet down --dir /srv/net' EXIT
options=(--network /srv/net/network.json --capacity 1G
  --invite "$(larkspur-ledger invite --dir /srv/net/ledger --uses 3 --json | get_member "['tokens'][0]")"
  --payout-account "$(larkspur --home /srv/net/operator wallet balance --json | get_member "['account']")")

larkspur-node-setup "${options[@]}"
for name in b c; do larkspur-node-setup --instance $name --data-dir "/srv/disk $name" "${options[@]}"; done
grep ':7402"' /etc/larkspur/node-c.toml

cp /srv/net/network.json /etc/larkspur/
systemctl enable --now /usr/share/doc/larkspur/examples/larkspur-gateway.service
link=$(larkspur --home /srv/net/client put /usr/bin/larkspur --json | get_member "['link']")
python3 -c "import urllib.request as r; r.urlretrieve('http://127.0.0.1:8080/$link', '/srv/copy')"
cmp /usr/bin/larkspur /srv/copy

# An upgrade restarts the running nodes, and only those.
systemctl stop larkspur-node larkspur-node@c
previous_pid=$(get_pid larkspur-node@b)
dpkg --install "$@"
systemctl is-active larkspur-node@b
[[ $(get_pid larkspur-node@b) != "$previous_pid" ]]
[[ $(get_pid larkspur-node) == 0 && $(get_pid larkspur-node@c) == 0 && $(get_pid larkspur-ledger) == 0 ]]

dpkg --purge larkspur-node larkspur-ledger
[[ $(get_pid larkspur-node@b) == 0 ]]
[[ -z $(find /etc/systemd/system -type l -name 'larkspur-node*') ]]
[[ -f /var/lib/larkspur/identity.json && -f "/srv/disk b/identity.json" ]]
echo "All checks passed."
