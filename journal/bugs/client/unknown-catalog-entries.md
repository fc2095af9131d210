# Five wrong answers from entries that a home cannot read

A restored ledger knows only the addresses of newer records, and a recovery from an older kit lacks a later key. In both cases the catalog has an
entry of unknown content. Each case below was first reproduced in `src/sdk/lost_records_test.cpp`; the last two had no test before.

| Wrong answer | Cause | Fix |
|---|---|---|
| [A name led to an older project](../catalog/undecrypted-record-resolves-stale-project.md) | Undecrypted records were taken for a thief's | They block names as missing ones do, and the same command accepts their loss |
| [A verdict listed a project twice](../erase-verdict/verdict-after-accepted-loss-forks-project.md) | Any later entry listed a replaced link again | An entry that keeps a listed link and its name is an amendment, which does not |
| [`--retry-for` was ignored](running-put-never-fetches-absent-record.md) | One fetch of 8 s | Whatever needs the record repeats the fetch |
| `put --name D` did not reach the other computer | The stale entry already had that name, so nothing was written, and the missing `rename` won. The original sighting left no log, so this is the only cause found, not a proven one | `--name` writes while any entry is unknown |
| A returning `forget` hid a card that was SAFE TO ERASE | A new entry skipped one revision per absent record, but the absent one had itself skipped four | While any entry is unknown, revisions follow the ledger's clock |

**Options**

- *Blocking on every undecrypted record.* Every theft with a rotation leaves one, the thief's key record. Key and loss records have at most 104 bytes
  and an entry has a longer link, so only longer records block.
- *Failing `ls` too.* `test_random_rotations_keep_invariants` requires that each valid kit lists what it can, and the listing is how the owner finds links. It warns, and counts the records.
- *The client's clock for revisions.* A laptop that is an hour ahead would lose the case that the skip already handled.
- *The clock for every revision.* It costs a round trip per entry, and a client of 0.3.0, which only skips, would lose against any returning entry of a newer one. It now does so only after two losses, as before.
- *A flag for amendments.* 0.3.0 copies unknown fields, so its deliberate `rename` of a replaced link would inherit the flag. The field therefore repeats the revision.
- *Amendments that never list a link.* If the lost records are an addition and a `forget`, a verdict given meanwhile would end up on an unlisted project. So an amendment still beats an earlier `forget`.
- *`RetryPolicy` for the fetch.* Each answer of the ledger restarts its duration, so the wait for a lost record would never end.

**Limits:** A record that the restored ledger has no address of cannot be known to be missing. A client of 0.3.0 still lists the amended project twice.
A repeated `put` without `--name` or `--verify` only warns if a missing record has forgotten its upload; writing an entry would undo a missing `rename`.
