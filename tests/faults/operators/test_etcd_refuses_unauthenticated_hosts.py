"""The replicated database of deploy/ must refuse a host that lacks its key, and plaintext."""

import ssl
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPSConnection

import psycopg2

from harness.fault_test import assert_no_bug
from harness.postgresql import query_database, run_database_cluster


def is_served(connection: HTTPConnection, path: str) -> bool:
    with closing(connection), suppress(ssl.SSLError, ConnectionError, HTTPException):
        connection.request("GET", path)
        return connection.getresponse().status == 200
    return False


def test_etcd_refuses_unauthenticated_hosts(directory):
    with run_database_cluster(directory) as cluster:
        host = cluster.hosts[0]
        for port, path in ((2379, "/v2/keys/service/larkspur/leader"), (2380, "/members")):
            for connection in (
                HTTPConnection(host.address, port, timeout=30),
                HTTPSConnection(host.address, port, timeout=30, context=host.tls_context),
            ):
                assert_no_bug(is_served(connection, path), f"port {port} serves a stranger")
        query_database(f"{cluster.url}?channel_binding=require", "SELECT 1")
        with suppress(psycopg2.OperationalError):
            rows = query_database(f"{cluster.url}?sslmode=disable", "SELECT 1")
            assert_no_bug(rows, "PostgreSQL accepts a connection without TLS")
