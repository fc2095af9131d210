# The protocol of the ledger's log

## Problem

In 0.3.0 the 8 nodes nearest to address 0 held a checkpoint and the latest changes. Four quorum rules applied to them, of which only
the payout's intersected itself, and payments were not in their log. Two partitioned copies could each spend one balance, a rollback
could credit a deposit twice, and a restore could overdraw an account. Because lookups chose the witnesses, 8 slow nodes (3.2 s round
trip) stopped all payments while 22 healthy ones idled. Each earlier fix had added a timer or a rule to `witnesses.cpp`.

The result is in `docs/design/ledger-log.md`. This entry has the alternatives. Unless it gives a number, one was rejected by reasoning
and not built.

## Who orders the entries

| Option | Outcome |
|---|---|
| A Raft library among the replicas | Not tried. The order is already decided by an SQL transaction, so a second leader adds a hop. The protocol must also run on the injected loop and transport, and plain Raft trusts every disk |
| `append(payload)` in each process, which assigns the index | Two processes on one PostgreSQL database would need their own agreement on indexes |
| **The database is the leader's log, and processes only send it** | Chosen. Appends are idempotent by index and hash, so any number of processes can send the same entries |

The outbox keeps the whole log instead of only the unconfirmed suffix. That costs 32 days of payments in a database that holds five
years of them. In return a lagging replica is served as in Raft, and replicas need no protocol or authentication among themselves.

## Old disks

The first idea was Viewstamped Replication's recovery: a restarted replica reads a majority of the others. That has a hole, known
from diskless recovery. Replica 1 acknowledges an entry, loses its disk, and reads 2 and 3, which lack the entry. Then 2 acknowledges it.
The writer counts a majority, but only 2 has the entry.

| Repair | Outcome |
|---|---|
| Crash vectors in every response | More state and a second kind of staleness |
| A new term for each restart of a replica | Safe, but each restart, or a crash loop, pauses payments for four round trips |
| **A marker entry, written after the restart and committed without the replica** | Chosen. No pause, and no rule besides the commit rule |

The same hole exists for promises, so an election has a second round that sees the same incarnations again. After a restart of all
replicas nobody is admitted, so an election accepts one more than a majority. "A majority of the others" would be 3 of 4, which does not
intersect a commit by 2 of 3 after a removal, once one disk is old; so a set of 4 needs all 4.

The cost of admission by the writer: a replica that restarts while the ledger is down stays unadmitted. If a second one of three
then dies, the ledger waits for it, where recovery among the replicas would not.

## Two histories in one term

Raft assumes that a leader never loses its log. A failover to a lagging standby does exactly that, under running processes, and a
second process can then send other entries at the same term and index. The longest log is then not always the committed one. One term
per process does not help, since all processes share the chain. So replicas compare hashes, never replace an entry of the current term,
and the election rejects a log that lacks a branch which could have had a majority, as in Fast Paxos's collision recovery.

A change of the set in the middle of such a term would give the two branches different majorities. So the set changes only with the
first entry of a term, and that term must directly follow a committed one. This also avoids the known error of Raft's single-server changes.

## Expiry

Keeping a header for each expired payment would take 10 billion rows. Deleting entries breaks a single hash chain, and with it the
binary search for the common prefix. A second hash, over the entries that never expire, keeps the comparison monotonic.
What it cannot see is a rollback among payments that have all expired, 32 days later.

## Latency

With one request in flight per replica, a payment waits up to two round trips. With a pipeline, and one transaction for all queued requests
on the replica, the slowest of 3,780 commits at 1,260 a second takes less than the round trip plus 50 ms, at a round trip of 200 ms
(simulated; `ConcurrentCommitsTake*`).

## What the model test found

It found no safety violation in the first implementation, but four ways not to recover, all on links with round trips up to 600 ms:

| Seed | Cause | Fix |
|---|---|---|
| 149 | Two new processes preempted each other's replay for ever | A process yields once it has had a quorum of promises |
| 3330 | Only the winner knew its voters. The other process saw no admitted majority after 1 s and won the next term, and so on | The voters' incarnations are in the term's first entry |
| 55 | Comparing two histories took longer than the takeover timeout | Heartbeats during recovery |
| 2489 | A fixed 3 s for a seed never sufficed for a handshake | Only the first search, for which invitations wait, is that short |

A unit test found that a running writer refilled two empty replicas before the election, which hid that a majority had been lost.
A replica now reports that it started empty until it is admitted.

Seeds above 1,000 found a crash: a process that adopted a term took a lagging majority's index, below its cache, for the commit index.
After that, 20,000 seeds confirmed 2.6 million entries without a violation. 11 to 18 of them, by version, ended with two histories that needed a forced set.

## What the model missed

Real programs found these, because the model has one bad disk at a time, forces no set, and starts with one process:

| Case | Wrong guess | Fix |
|---|---|---|
| Of five replicas one is old, one empty and one down: a payout was confirmed twice | An empty disk uses up the one tolerated loss | Discount the empty ones and one more |
| Replicas that a force dropped return, and confirm an older backup | A step of 1,000 terms fences them | The writer keeps calling them, until they have the forced term |
| All replicas are replaced and erased, and an older backup finds them empty | All members together always decide | Ask the bootstrap nodes first |
| Without a quorum, the ledger followed an abandoned log on the bootstrap nodes, which had a higher term | One key has one log | An id in every control entry |
| Two processes start together on a new network, and report a lost majority | Only a crash interrupts the first term | A voter of the newest term has lost nothing |

## Tests' replicas

About 200 fault tests stop arbitrary nodes or run no node. Real nodes as extra replicas would change their groups and peer counts, so
the harness runs the node's replica service in a program of its own. Development networks, the test bed and the tests of the log use nodes.
