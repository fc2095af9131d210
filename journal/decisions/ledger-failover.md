# No proof for a row that a failover can lose

A proof never expires, and nodes store a chunk on its word alone. If a failover loses its row, the
payer gets the chunk for free and the escrow is short.

## Confirming replication

| Option | Why not, or why |
|---|---|
| Trust `COMMIT` with `synchronous_commit = on` | It succeeds when the wait is cancelled, and when no synchronous standby is configured. A retry that only reads waits for nothing. |
| Treat the cancellation's warning as a failure | Misses the other two cases. |
| **Always write, then compare `pg_stat_replication.flush_lsn`** | Covers all three, since the WAL is sequential. It costs two more statements per commit. |

The failover test met the dangerous case at once: the isolated primary logged "The transaction has
already committed locally, but might not have been replicated", and no proof was signed for it.

The blocking calls of libpq have no timeout for a server that is alive but waits for a standby, so
the driver polls the socket with its own deadline.

## Patroni lost payments anyway

The first configuration used etcd's API v3, the obvious choice. Killing the primary passed. Then the
test cut the primary off from the other hosts, waited until uploads had resumed on its successor,
and healed the partition. A client's balance no longer matched its receipts. The logs:

| Time, s | Event |
|---|---|
| 0 | db1 is cut off |
| 9 | db1 demotes itself |
| 26 | db3 takes the lock and is promoted; with db2 as its standby, it confirms payments from 31 s |
| 35 | the partition heals; db1 "promoted self to leader because I had the session lock"; db3 shuts down |

db1's cached view still named it the leader. In Patroni 3.0.2, the version in Debian 12,
`Etcd3._update_leader` gets a new lease if the old one has expired, and then writes the leader key
without any condition. db1 thus overwrote db3's lock and came back with its old timeline. No check
on the ledger's side could have refused the lost commits: they were on two servers.

The driver for API v2 renews with `prevValue`, a compare-and-swap. The shipped configuration uses it.
With it, both partitions of the primary passed in each of two runs, with uploads delayed by 22 to 32 s.

Since the failover manager can be wrong, each ledger process also remembers the number of its last
confirmed commit. If the database is behind it, the process marks the books as restored, which
freezes payouts until the payments are recovered from the nodes. This is a second line only: it
misses a loss if the process restarts, or if other processes commit enough first.

## Smaller findings

- The first standby took 94 s to appear, because `pg_basebackup` waits for a spread checkpoint. With
  `checkpoint: fast` the three hosts are ready in about 15 s.
- A `put` that started during a failover gave up after 15 s, since the client retries only after a
  first success and its first request needed the database. It now asks for the beacon first.
- A paused ledger process cost its callers a whole attempt timeout of 15 s, which was all that a
  starting client had. The attempt timeout is now 10 s.
