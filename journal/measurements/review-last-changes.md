# Review of the last changes before release 0.4.0

A model that wrote none of the code read most of the product's changes from 649e24fc to 055090bb, and used the programs of 055090bb on a
development network of 10 nodes on one busy machine. Each case ran once. It left out the ledger's backups and its attestation of an absent manifest,
and did not read the changes of `doctor`, the census and the browser's pages.

## What broke

Nothing was lost. None of these is fixed, and none has a test.

| Case | Result | Cause |
|---|---|---|
| A team's `put --update` of an unchanged directory of 16 files, from a new home, with 7 of 10 nodes killed and `--retry-for 5s` | It still ran after 75 s, where a plain `put` failed after 7 s. The nodes then returned; it reported "10 files new or different" and paid for 4 chunks. No entry was duplicated | `AbsenceSearch` takes an audit's `kUnavailable` to mean that this copy is unreadable, and continues with the next file. So the wait grows with the number of files |
| 24 small cards queued into one project, on one computer | 9 of the last 12 warned that "another computer has just added to" the project. Their verdicts were right | `apply_verdict` does not record a good verdict once the link has changed, and the next job changes it |
| `forget` with the relative path that `put` was given | `invalid_link`; the upload stays listed | It compares the argument with the stored absolute path |
| `daemon stop` of a running daemon | It stops it, and prints "No daemon is running." | One text for both cases |

By reading only:

- A writer's good verdict is indexed as `writer_reports_safe_to_erase`, which `was_safe_to_erase` ignores. So an owner's `put --verify` that has added a card and then
  misreads it can rename it to `(unverified)`, although a writer has verified it meanwhile. The footage stays.
- If the cache has stalled and the network's fetch then fails, `CachingSource` returns that error without waiting for the stalled read.

## What held

- **Delivery.** A `put --verify` of 260 MiB at 25 MiB/s, during which one node was paused and another killed, paid once for each of 268 chunks and gave its verdict after 51 s.
  `get` returned the same bytes before and after those nodes returned. Peak memory was 232 MiB for `put` and 222 MiB for `get`.
- **The queue.** Of 24 cards, a third with a local copy, one was paused and resumed and one cancelled, and the daemon was killed three times. The 23 saved ones were fetched whole, and the project's cost equalled the statement.
- **A cache that hangs**, on a FUSE drive whose process was stopped. The gateway served the right bytes of 20 MB clips in at most 6.2 s, also three at once and after 30 abandoned range requests.
  It followed an addition to the project, ended within a second of SIGTERM, and started without the cache after 15 s.
- **Interrupted commits.** Three `mv` were killed after their payments. The next one removed their three rows from `ls`, and the project's cost equalled the statement.
- **`forget`** removed an unfinished stream and kept the saved project of its name. A forgotten unfinished card resumed without paying twice.
- **A team's `put --update`** found a changed byte behind an unchanged size and time, and kept both files. An owner and a writer updated at once, and all their files were listed.
  With one node paused and one dead, a new home audited 16 files in 4 s.
- **A writer's quota** ended after 286 verdicts without a payment. `verify` then still gave its verdict, with a warning, and the next addition succeeded. The ledger's `check` was balanced afterwards.
- **By reading,** no lifetime error or endless wait was found in `CallQueue`, `CachingSource`, the audit's confirmations, the request that follows a cancelled coordinator, the fetcher's overdue check or the self-check.

Not tried: NAT, relays, slow or distant links, and a gigabit upload. So the self-check, the fetcher's overdue check and the memory cap were only read.

## The guides

The examples of the filmmaker's, queue and teams guides were tried, except `init --network`, `ui`, `daemon install` and `team remove`. Their amounts in euros fail on a network without a currency, as the guides now say.
They also name the first three cases above.
