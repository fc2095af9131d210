# One writer per term, standbys, and a set that changes by itself

## Problem

The leader of the log was the database: any process on it adopted the current term, and sent its entries. After a rollback of the database,
a second process could then send other entries at the same term and index. Elections needed a collision recovery, which sometimes could not decide
(11 to 18 of 20,000 seeds), and two known issues about money came from it. The loss of the ledger's host needed a restore unless the collective ran
PostgreSQL, Patroni and etcd. Replicas that died one after another stopped uploads at the third of five.

`docs/design/ledger-log.md` has the result. An option without a number was rejected by reasoning, and not built.

## One sender is what removes the second history

The writer keeps the end of what it has sent in memory, and each read of the outbox checks that the outbox still has it. With one sender per term, the replicas
therefore never get a second history, and the longest log of the highest term is right again, as in Raft. Only the outbox can diverge, and one comparison finds that.
This deleted the counting of objections, the undecided election, the comparison of each heartbeat with the outbox, and the deterministic markers.

What it gives up: a virtual machine that is resumed twice from one snapshot of its memory is two senders. Each stops at the first replica that is ahead of it, but that is no proof.

## What the other processes do with a request

| Option | Outcome |
|---|---|
| Forward it to the writer | Any endpoint would serve, but it needs a new method that carries the caller's key, and a paused writer would stall the follower's callers too |
| **Refuse it at once** | Chosen. Released clients and nodes already try the next endpoint. The administrator's commands first find the writer with a beacon request. The cost is that `--connect` to a follower no longer changes anything |

## Following

Replicas do not know the commit index, and those of the last release must keep working. So a follower replays uncommitted entries too, with the undo records that an election
already used. No flag says whether a database is shared: the writer's database lacks no entry of a replica, so a follower finds nothing to apply there.

One case needed care. If the shared database goes back, a follower could replay the lost entries before the writer has noticed, and a read from that interval would then be confirmed.
So each replay of a follower sets the database's term to 0, which ends the writer's term (`FollowerHidesNoRollback*`).

A writer with a dead database kept its term through heartbeats, which was harmless while the others could write in it. It now commits an empty transaction every 2 s if the network has
several endpoints, and ends its term if that fails. A timeout on that commit would not do, since a payout holds the queue for minutes. A stalled disk is instead found by [a sync of the SQLite file's directory](../measurements/review-one-writer.md).

## When to take over

| Rule | Outcome |
|---|---|
| Yield while any replica has heard from the writer (the old rule) | A writer that reaches only a minority blocks every standby |
| **Take over once a majority has not heard from it for 5 s** | Chosen. A follower's poll waits 0.5 s beyond its quorum, since the fastest replicas may be that minority |
| A new process preempts in its first election, whenever that succeeds (the old rule) | The first election of a process that started in a partition can come 20 s after the partition's end, and end a healthy term. Seed 3901 of the accounts' model failed with that symptom, and passes with the new rules |
| **It preempts only in its first 5 s** | Chosen. Its only purpose is not to wait for a dead predecessor |

## The list of hosts

| Option | Outcome |
|---|---|
| The bootstrap nodes of the current network file | An upgrade would put back every bootstrap node that an administrator has removed as a replica, and a new bootstrap node would be trusted without being asked for |
| A new member of the network file | Two sources of truth, of which the file can be older or newer than the log after a restore. Each change is also sent to every node |
| **The control entry, which starts from the published bootstrap nodes** | Chosen. The list and the set change in one entry, a backup and a standby have it, and an upgraded log lists exactly its members |

Silence is counted in checks during which a majority answers. Counting time would remove live replicas after a pause or a partition of the writer itself.

## Measurements

All are from one machine or simulated. Only the first row had quiet cores.

| What | Method | Result |
|---|---|---|
| A standby under 7,200 payments a second | `tools/bench_ledger_takeover.py`, three runs, SQLite on tmpfs, no delay to the replicas | It lags by at most 0.48, 0.51 and 0.53 s, on a quarter of a core. With the writer killed, the slowest payment takes 9.9, 9.8 and 9.4 s, and none fails |
| The writer is destroyed, paused or cut off under uploads and deposits | `test_standby_replaces_lost_writer`: SQLite, one shared PostgreSQL server, and one for each process; clients and nodes of the last release | The slowest upload of each of the nine cases takes 10.6 to 11.0 s. That is the client's timeout for one attempt, since a takeover needs about 6 s |
| Three of seven replicas die at once; all but two die minutes apart, and return | `test_replica_set_follows_listed_hosts.py`, with production's timers, once each | The slowest upload takes 1.4 and 1.1 s |
| A change of the set | `SetPolicyTest`, simulated, with a round trip of 100 ms and ten payments a second | The slowest payment takes 573 ms. So the bound of 1 s holds up to a round trip of about 170 ms |
| The log's model | 20,000 ordinary seeds; 20,000 severe ones; 8,000 with standbys and automatic changes | No loss; 840 runs with a loss, each with a restore; no loss, and a takeover within 15 s in each |
| The accounts' model | Seeds 0 to 999, and 3901 | All pass |
| Lines of `src/ledger` without tests | 585 added, 334 removed | **251 more.** The standbys and the set's policy outweigh what one writer removes. The code that serves after a possible loss is still there |

## Wrong guesses

- The flag that makes the next election wait for all replicas seemed to serve only the undecided election, and was removed with it. Seeds 1079 and 2847 then never elected a writer: only a slow replica had the first
  entry of another set, the poll heard it, and the election did not.
- A search for the common prefix seemed good enough for a follower, since elections use it. It takes several reads, and ends too early if either log is replaced between them. A follower searches twice a second, and in seeds 128 and 360 of the accounts' model its
  takeover counted as a restore. In the first, it had undone its whole log. A replay now skips the entries that the database already has.
