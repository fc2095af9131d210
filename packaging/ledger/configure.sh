getent passwd larkspur-ledger >/dev/null ||
  useradd --system --user-group --home-dir /var/lib/larkspur-ledger --shell /usr/sbin/nologin larkspur-ledger
install -d -m 700 -o larkspur-ledger -g larkspur-ledger /var/lib/larkspur-ledger
