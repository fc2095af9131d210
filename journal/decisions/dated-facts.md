# Dated facts and fresh checks instead of stored verdicts

## The problem

A job stored SAFE TO ERASE, and six components had to withdraw it after each later removal, loss or restore, in every home: the record of damaged chunks, the search of manifests for them,
the export, import and attribution of findings in the catalog, and the daemon's review. 42 of the latest 312 bugs were wrong labels of this kind. Each fix added a path of invalidation,
and independent testers (models) then found further wrong labels at once. Some could not be fixed in that design at all: the finding of a team's reader, who may write no record, never reached the owner.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What is stored | the verdict, kept true; only dated facts | Facts. No event can make "verified at 03:12" false, so nothing has to travel between homes. The cost is one click and about a minute before each erasure |
| Proofs without the card | ask the holders whether they have the chunk; download it; store challenges | Stored challenges. A claim is no proof, and a download of 80 GB takes 107 minutes at 100 Mbit/s. Three challenges take 192 bytes for each chunk, and three more SHA-256 passes while the card is compared |
| What ends the 15 minutes | a counter in `state.sqlite`; a row in `queue.sqlite`; a file | A file, whose deletion revokes it. Each team has its own `state.sqlite`, `rm` does not open the queue, and a deletion also works on a full disk. A check creates it before its first probe, so an event during the check counts too |
| Whether each file is listed | follow the recorded edits; compare content | Content. The edits name only a directory above all removed entries, and a moved clip widened the card's path to the whole project, so any later removal made an intact card REMOVED |
| A clone on a share, on Windows or on macOS | trust the samples; hash the card when it is added; always require the card; require it unless the job has read at once | Always require the card. Trust was the known wrong verdict, and a hash delays `queue add` by a whole read. The last option came first, because it keeps the check without the card for most users, but [a tester exchanged the card within its 10 s](../measurements/review-verdicts.md). An insertion id for those two systems would be better, but could not be tested |
| The result in `ls` | keep the value `safe_to_erase`; rename it | `verified`. A script that erases on the old value relied on its withdrawal, so it must fail instead of silently losing that protection |

## What went wrong on the way

- The comparison reproduces data chunks, but not parity. Challenges from the comparison alone would have left each later check a download of all parity, so the prober also stores challenges for what it fetches.
- A waiting job scans its path every few seconds. With "each scan revokes", no check of an earlier card at that path could ever have passed. So a scan of an empty path does not count, and a check binds its lease to the path only before its last look at it.
- The comparison of an update accepts any part of its directory. So another card that had been saved to the same directory would have passed as the job's own. The check also requires the job's own paths and size.

## Results

| What | Method | Result |
|---|---|---|
| Five proofs of each of 76,000 chunks (80 GB), without the card | simulated: `verify-card --nodes 1000` with its read interval set to 0, at 100 Mbit/s, a third of the nodes relayed, one seed. It omits the manifest, the parity and the home's database | 18.6 s, against a goal of about a minute |
| Bytes received by a check of 4 MiB, with and without stored challenges | `JobCheckTest`, simulated | under 1 MiB; over 4 MiB |
| A check of a card with lost chunks, with and without the card | real programs, 3 nodes on one busy machine, one run | 22 s, as `verify` takes; 10 s |

The replaced fault tests found two faults of the first version. Damage that `verify` had found under a card's earlier link was missing from `ls` once the card had moved,
and a check with the card confirmed the wrong catalog entry if its link had been listed again as another upload.

The deleted files had 1,737 lines of product code, and the product is about 900 lines shorter in all.
