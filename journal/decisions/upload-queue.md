# The upload queue, the daemon and its pages

## Problem

An 80 GB card takes 10 hours at 20 Mbit/s. `put` needed a terminal and the card for all that time, and nothing restarted it after a reboot.
Cards that are saved one after another also leave the link idle during each start, tail and verdict.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do commands reach the daemon? | Only through `queue.sqlite`, which it reads once a second | Through its API: `queue add` must work without a daemon, so each command would need two paths |
| Where is the queue? | A database of its own | `state.sqlite` is mostly a cache, which `init` replaces when it is corrupt. Jobs cannot be recomputed |
| What is a job's progress after a crash? | Nothing: the run is repeated, and `put` resumes | Stored phases would be a second record of the same facts |
| When does the next card start? | When the previous one is read to its end | Two jobs at a time would halve the rate of the first card, whose verdict the user awaits |
| How is a folder watched? | By scanning, for at most 5% of the time | Notifications differ on three systems, and shares send none |
| Which files does a watch's job take? | Only versions that no job had | A whole `put --update` for each new file rereads the folder, which is quadratic |
| How long does a token last? | One start of the daemon | A lasting one: an open page would send it to whoever takes the port next. The cost is that a page must be opened again after a restart |
| How does the page send it? | As a header | A cookie goes to every port of the host, also to the gateway, which serves stored files |
| How is a folder chosen? | In a dialog that lists the daemon's file system | A browser's picker gives no path, and its upload would bypass the uncached reread |
| What is the cost before a start? | The most chunks that the listing allows, times sampled prices | `--dry-run` is exact, but reads the whole card |
| What are the pages made of? | Eight modules without a framework, embedded in the program | A bundler would add a toolchain to three builds for about 500 lines |

## What went wrong

- **Jobs lost their order in an outage.** At first every job that waited for the network shared one retry time. After 48 simulated hours offline, the third card was saved first:
  whichever job is probing when the network returns wins. Now only the first job probes, and it keeps its position. That still failed, because a run released its turn as soon as it could not connect,
  before its failure was recorded. A run that has sent nothing now keeps the turn to its end.
- **A job's cost was a sample.** It was stored once a second, so a kill would lose payments from the report and from `--max-total`. The home now adds each payment to the job's sum in the transaction that records it.
- **The seeded test of kills and removals failed three jobs that should have waited:** a card that was exchanged during its read, a copy that needed the absent card, and an unmounted drive, which was called damaged.
- **The first card's verdict waited for the second card's chunks.** At 8 Mbit/s it stayed at 100% for over 70 s. Its manifest, project and catalog record are sequential steps, and each joined the end of the shared backlog.
  Only a look at the pages showed this; every test had passed.
- **An independent test found three more.** One unreadable file failed a watch's job, and the readable files of that job were never taken again. A render that writes small frames caused a job, and five paid chunks, every 2 s; a token bucket now rations small jobs.
  And a queued `--update` took another card wherever volumes have no id; it now keeps samples of its largest files.
- **The verdict named only a path.** With the next card in the reader, and both named `Untitled`, it seemed to cover that one. It now names the clips, says that another card was there, and can be checked against the present card.
- **A copy went below an unmounted drive,** and two copies filled a drive that had room for one. A job now records its drives, and each drive gets one copy at a time.
- **`--max-total` could still be exceeded** after a kill between the ledger's debit and its record, if the folder grew meanwhile. The rest of the limit is now stored before each payment is sent.

## Volumes without ids, and lost answers

| Problem | Chosen | Rejected, and why |
|---|---|---|
| A watch skipped another card's clips with equal names, sizes and times | A hash of 12 KiB belongs to each version. New files get it once, and 256 known ones are checked in each scan | Sampling all files in each scan, or at each start, costs three seeks per file. A mount's id shows no exchange on a share, and changes with each remount |
| A copy went to another drive at the same mount point | Each job appends a random line to a file on the drive | One id per drive is copied with a clone. A file per job must be removed again, also from an absent drive |
| A job's cost lacked a payment whose answer a crash had lost; a later job with that chunk got it instead | The home stores the job with each request, and the daemon asks the ledger at its start | Waiting for a run to reach the chunk: a cancelled job has none |
| A copied job waited for its drive with the card in the reader | It reads the card against the record's checksums | |

Two clips that differ only outside those samples, on volumes with equal ids and without change times, are still one version to a watch. `put --update` compares all bytes.

## Twenty cards on one link

`link-queue` saves and verifies 20 cards of 128 MiB at 100 Mbit/s. It had 65% before uploads were [scheduled by credit](upload-credit.md). Each run below shared 16 or 18 cores with other
scenarios. A late packet left the test bed's shaper over 20 ms after its time, which no program under test can cause.

| Finishing jobs | Share | Late packets in 10 s | Remark |
|---|---|---|---|
| 4 | 89.6%, twice | mostly under 100 | The ledger could dial no node, by a [defect](../bugs/ledger/census-dials-unbound.md), so there was no census or audit |
| 16 | 77.6% | up to 4,000 | The same defect. For its first 185 s the link carried 89 to 100 Mbit/s |
| 16 | 62.9% | up to 9,000 | The client measured queues of up to 1.3 s behind a buffer of 100 ms, and yielded to them |
| 16 | 79.8% | up to 2,000 | At `055090bb`. Each interval under 90 Mbit/s had over 500 late packets |
| 4 | 89.5% | | At `e39e3e56`, with census and audits, on 8 cores of its own |

No run with 16 had spare cores throughout, so these runs do not exclude that the larger bound costs something.

The 239.7 s of the first row:

| Part | Time | Of the content |
|---|---|---|
| Content | 214.7 s | |
| Parity: 3 chunks per card. The manifest and its mirror are 2 small ones | 5.0 s | 2.3% |
| TCP and IP headers, calculated | 7.9 s | 3.7% |
| The rest of the 2,878 MB that were sent: TLS, retransmissions, quotes, payments, probes and catalog records | 2.6 s | 1.2% |
| An idle link: before the first payload, and during the last receipts and verdicts | 9.4 s | |

So the bound is 93.3%, and 88% leaves 13.8 s of idle link. A verdict takes about 8 s of sequential steps: the manifest, the packs for the comparison, the packs again and the
parity for their challenges, the probes, and two catalog records. Challenges that the upload prepares would save about 2 s, or 0.7 points; that was not built.

**The bound on finishing jobs.** A job is finishing from the end of its read, when its chunks wait in memory, to its verdict: 30 to 50 s, of which slow chunks take 10 to 20. Four cards last
46 s, so from the fifth card on each waited for a verdict, and only the 300 MiB in memory kept the link busy. Smaller cards would idle it, by calculation below about 100 MiB.
A bound of 16 was tried in `bc587032`, and removed: its three runs, all on busy cores, gave 63 to 80%, and no run showed a gain.

**A wrong reading.** The debug log has one line for each direction of the link. Averaging both showed 50 Mbit/s whenever a verdict downloaded, and the commit that raised the bound
says that the link idled half the time. It did not.

## The pages as a team's member, and on a phone

| Seen | Change |
|---|---|
| A team's card cost "your balance", and a writer learned of too small a budget from the failed job | The dialog names the team, and warns of the budget and the role |
| At 360 pixels, the report's verdict and the statement's amount were beyond the edge of their tables. The test measured only the page | Rows are stacked, and the test measures the tables |
| A typed path was appended to the picker's home directory. The test cleared the field first | The path is selected |
| A removed member read that the home has no team with some hexadecimal account | A notice names the team |

Writers and readers still see the buttons for moving, removing and sending money, and get an error that names the role.

## A job that fails during a key rotation

Under Wine, on busy cores, a waiting job failed with `permission_denied`. The daemon opens its account again as soon as the home has a pending secret. If the ledger then
adopts that secret before the home records it, the refusal finds the home unchanged, so `is_secret_outdated` is false. A refused job now also waits while its home has a pending secret.
`test_queued_job_survives_rotation` holds that state.
