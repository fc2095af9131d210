#!/usr/bin/env bash
# Creates the ledger's role and database. Patroni runs it once, on the first primary.
# Usage: create_database.sh SUPERUSER_CONNECTION_STRING
set -euo pipefail

# The ledger reads pg_stat_replication to confirm each commit. No standby exists yet.
psql "$1" --no-psqlrc --set ON_ERROR_STOP=1 <<'SQL'
\getenv password LARKSPUR_DATABASE_PASSWORD
SET synchronous_commit = local;
CREATE ROLE larkspur LOGIN PASSWORD :'password' IN ROLE pg_read_all_stats;
CREATE DATABASE larkspur OWNER larkspur;
SQL
