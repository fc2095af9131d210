# Administrative roles, the audit log and alerts

## The problem

One key made deposits, revoked nodes and published the network file, so a treasurer's laptop and a monitoring host each held the whole network.
Nothing recorded who used it, and a volunteer learned of a dead node from missing earnings. The rejected options below were not built.

## Roles

| Option | Against it |
|---|---|
| More keys in `admin.pub` | Each ledger host has its own file, and a restored backup revives a removed key |
| Certificates with a role | Revocation needs a table anyway |
| A check in each handler | A new handler that forgets it is open |
| **A logged table, and one rule per method** | One read for each request that is not the administrator's |

The check runs behind the request gate. In front of it, an old backup would accept a removed key until it had replayed the log.
A method without a rule is the administrator's alone. The test probes every method id, so it finds one that is served but not listed.

`unfreeze --key` hands over an account, and `set-payout-account` changes a certificate, so neither is the treasurer's.

## The audit log

An entry in the change's own transaction would be exact, but a payout or a publication has several transactions, and a refusal rolls its entry back.
So the entry is replicated first and completed afterwards, which costs two more round trips for each change. A crash leaves `unknown`, and never a change without an entry.
The exception is a change of replicas: it must work while the log cannot be written, so it is recorded afterwards.

That order broke the set-up of a quorum test, which isolated the ledger to get an unconfirmed deposit. The deposit no longer started. It now isolates the ledger once the deposit's row exists.

## Alerts

| Delivery | After a crash |
|---|---|
| Remember in memory | 1,500 alerts again at each restart |
| Mark, then run | loses the running ones |
| **Lease, run, mark** | repeats at most four, with the same id. A stop waits 5 s for them, and repeats none that end in that time |

- Absence is measured up to the last census that reached a node, and not up to now. Otherwise a ledger that was off for a day would alert every node that had missed its last census.
- A restored backup has observations that are older than the replayed events. They would close each event, and the next census would open it again. Only an answer after an event's start ends it.
- Waiting for a child on a blocking thread, as the daemon's `--on-complete` does, would take the database's threads when four commands hang. The ledger polls instead.
- The default absence is 18 hours, because an hour would give 9,000 alerts a night.

In the simulator, 1,500 modelled nodes got 1,500 alerts, with a stop in the middle, a restart and a restore, on SQLite and on PostgreSQL.
