#!/usr/bin/env bash
# Unpacks a Debian source package in build/cross/sources/PACKAGE, unless that exists. Uses an index
# of its own, so that the system's apt sources stay unchanged.
# Usage: fetch_source.sh PACKAGE
set -euo pipefail
cd "$(dirname "$0")/../.."

source_directory=$PWD/build/cross/sources
apt_directory=$PWD/build/cross/apt
[[ ! -d $source_directory/$1 ]] || exit 0
options=(-qq -o "Dir::Etc::SourceList=$apt_directory/sources.list" -o Dir::Etc::SourceParts=-
         -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::Cache=$apt_directory/cache")
rm -rf "$apt_directory/download"
mkdir -p "$apt_directory"/{lists/partial,cache,download} "$source_directory"
cd "$apt_directory/download"
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' |
  sort -u > "$apt_directory/sources.list"
apt-get "${options[@]}" update
apt-get "${options[@]}" source "$1"
mv "$1"-*/ "$source_directory/$1"
