#!/usr/bin/env bash
# Saves $FILE (a file or directory; by default 256 MiB of random bytes) on a temporary local network,
# fetches it with a second client, and compares the two.
set -euo pipefail
larkspur=$(realpath "$(dirname "$0")/../build/release/bin/larkspur")

# make passes FILE=~/clip.mov without expanding the tilde.
source_path=${FILE:-}
source_path=${source_path/#\~\//$HOME/}
if [[ -n $source_path && ! -e $source_path ]]; then
  echo "FILE '$source_path' does not exist" >&2
  exit 2
fi

directory=$(mktemp -d)
remove_network() {
  "$larkspur" devnet down --dir "$directory/net" >/dev/null || true
  chmod -R u+w "$directory"
  rm -rf "$directory"
}
trap remove_network EXIT

if [[ -z $source_path ]]; then
  source_path=$directory/clip.raw
  head -c 256M /dev/urandom >"$source_path"
fi

# Arguments: KEY. Prints that member of the JSON object on stdin.
get_member() {
  /usr/bin/python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"
}

echo "== Starting a ledger and 10 nodes"
"$larkspur" devnet up --dir "$directory/net" --nodes 10

echo "== Saving $source_path"
upload=$("$larkspur" --home "$directory/net/client" put --json -- "$source_path") ||
  { echo "$upload" >&2 && exit 1; }
link=$(get_member link <<<"$upload")
echo "Link: $link"

echo "== Fetching it with a second client that has only the link"
"$larkspur" devnet client --dir "$directory/net" --home "$directory/reader" --balance 0 >/dev/null
"$larkspur" --home "$directory/reader" get "$link" "$directory/copy"
diff --recursive --brief --no-dereference "$(realpath -- "$source_path")" "$directory/copy"

echo "== The copy is identical: $(get_member bytes <<<"$upload") bytes in" \
  "$(get_member chunk_count <<<"$upload") chunks, at a cost of $(get_member paid_amount <<<"$upload")"
"$larkspur" --home "$directory/net/client" wallet balance
