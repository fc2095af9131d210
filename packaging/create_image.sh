#!/usr/bin/env bash
# Writes an OCI archive with the programs of the given packages and their libraries, and no shell.
# It runs nothing of the image, so it needs no container engine and works for any architecture.
# Usage: create_image.sh OUTPUT_FILE PACKAGE_FILE...
set -euo pipefail
output_file=$1
shift
readonly user_id=65532
architecture=$(dpkg-deb --field "$1" Architecture)
version=$(dpkg-deb --field "$1" Version)
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT

mkdir -p "$directory/root" "$directory/volume/data"
libraries=$(for package in "$@"; do dpkg-deb --field "$package" Depends; done |
  tr , '\n' | awk '$1 ~ /lib/ { print $1 }' | sort --unique | paste --serial --delimiters=,)
mmdebstrap --quiet --variant=extract --architectures="$architecture" --include="$libraries" bookworm - |
  tar --extract --directory="$directory/root" --exclude=./{dev,var,usr/share/doc} \
    --exclude=./etc/{apt,dpkg,hostname,resolv.conf}
for package in "$@"; do
  dpkg-deb --fsys-tarfile "$package" | tar --extract --directory="$directory/root" ./usr/bin
done
chmod 1777 "$directory/root/tmp"
tar --create --file="$directory/layer.tar" --owner=:0 --group=:0 --directory="$directory/root" .
tar --append --file="$directory/layer.tar" --owner=:$user_id --group=:$user_id \
  --directory="$directory/volume" ./data

image=$directory/layout:larkspur
umoci init --layout "$directory/layout"
umoci new --image "$image"
umoci raw add-layer --image "$image" "$directory/layer.tar"
umoci config --image "$image" --os=linux --architecture="$architecture" \
  --config.user=$user_id:$user_id --config.workingdir=/data --config.volume=/data \
  --config.exposedports=7400/tcp --config.cmd=larkspur-node \
  --config.env=PATH=/usr/bin --config.env=LARKSPUR_NODE_CONFIG=/data/node.toml \
  --config.env=LARKSPUR_HOME=/data/client --config.label="org.opencontainers.image.version=$version"
umoci gc --layout "$directory/layout"
tar --create --file="$output_file" --directory="$directory/layout" oci-layout index.json blobs
echo "Wrote $output_file"
