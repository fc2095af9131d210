#!/usr/bin/env bash
# Writes larkspur.crt and larkspur.key, with which the database hosts authenticate each other.
# Usage: create_certificate.sh ADDRESS_1 ADDRESS_2 ADDRESS_3
set -euo pipefail

names=$(printf ',IP:%s' "${1:?give the addresses of the database hosts}" "${@:2}")
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 36500 \
  -subj /CN=larkspur-database -addext "subjectAltName=${names#,}" \
  -out larkspur.crt -keyout larkspur.key
