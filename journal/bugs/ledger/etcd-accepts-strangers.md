# The shipped etcd had no authentication

**Found by:** a review of the project's records (a model).

**Symptom:** Any host of the database subnet could rewrite Patroni's leader key, and read the replication
stream and the administrator's password.

**Cause:** `deploy/` used plain HTTP and allowed PostgreSQL without TLS.

**Fix:** `create_certificate.sh` makes one self-signed certificate for the three hosts. etcd requires it of
members and clients; Patroni's API and PostgreSQL serve only TLS.

**Cost:** An existing cluster keeps its files and works as before. It adopts the new ones through a backup and
a restore.

**Tests:** `test_etcd_refuses_unauthenticated_hosts.py` in `tests/faults`.

The test fails if etcd requires no certificate, and separately if PostgreSQL allows plaintext.
