# The client as a library

## Problem

`apps/client` held the catalog, the upload and the erase verdict. Reading it showed why no second program could call it:

- `Session` had one payment observer, which each upload replaced, and an upload's cost was a difference of the client's counters.
  `--max-total` and `--max-price` belonged to the whole `Client`.
- Decisions read the command's JSON: `paid_chunk_count` decided whether a doubtful copy lost its name.
- An interrupted `put` stopped all payments of the process, and reported from destructors.
- Each function opened its own `Catalog`; `repair --all` decrypted the whole catalog once per upload.
- `Session` created sockets, so no simulation had ever saved a tree or written a catalog record.

## Decision

`Session` was split by lifetime into `Session` and `Job`; see [the design](../../docs/design/client-library.md). The files were first moved unchanged.

| Question | Chosen | Considered, not built |
|---|---|---|
| Whose payment is it? | Each order holds a `shared_ptr` to its `Budget`, and a callback. A batch can outlive its job, because it is repeated until the ledger answers | A `Client` per job would multiply connections, and its windows would compete for one link. A map from address to job fails when two jobs have the same chunk |
| Price caps | One `CostEstimator` per distinct cap, since its cached "other groups are cheap enough" depends on the cap | One cache would let a job without a cap answer for one with a cap |
| Catalog | One per `Account`, under a lock with a timeout | One per job is correct through the ledger's compare-and-swap, but costs the whole catalog per job, and jobs would poll each other's lease |
| Outcome of a cancelled upload | `Job::cancel`, after which the operation returns normally | An output parameter that the caller reads after destroying the `Task`. Every caller would have to remember to wait for the unanswered payments |
| Entry point | `put_sources` for a list of sources | `upload_source` per source leaves the order of saving, verifying, relabeling and confirming to each caller, and that order is what makes a verdict true |

A catalog that outlives a command broke three assumptions of the old one:

- "This object wrote the entry, so no missing record overrides it" is false a day later. The catalog now keeps, per link, which records were unknown at the write.
- A record of a newer version failed one `add_records` and was dropped, so a second job would have succeeded without it. That failure is now permanent.
- Only a fresh load listed the ledger's log from the start, to find an absent record that another home had sent. Each synchronization now does, while one is absent.

## What stays

- `sim::upload_file` drives the `Client` with size-only chunks. Tests of links and payments move thousands of chunks each with it; through `Account` they would
  encrypt, hash and hold as many MiB. Tests of trees and catalogs use `Account`, at 0.1 to 3 s each.
  The scenario `card` runs `Account` under faults, and a seed reproduces it. Its 48 chunks take 3 s and 530 MB, so the scenarios with up to 76,000 chunks cannot have real bytes.
  Size-only chunks through `Account` would need a second implementation of reading, encryption, parity and the manifest, which is more substitute code than the
  loop of 25 lines that it would replace. Everything from a chunk's quotes to its receipts is the real code in both. That loop lacks the job's retries, so it is the stricter caller.
- The command line still ends with `_Exit`, because a worker can be blocked for ever on a failing card. A daemon has that problem too: six such reads take all its I/O threads.
- Error messages name the flags of the command line.
