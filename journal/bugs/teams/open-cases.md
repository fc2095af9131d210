# What a team's writer or a lost log can still do

Each was found by a reviewer (a model), by reading.

| Case | Why it is open | Test, expected to fail |
|---|---|---|
| A withheld manifest makes a name fail until an owner acts, if the ledger restarts or nobody reads within 72 hours | The ledger would have to store each record's group, which it cannot derive from the ciphertext. Not attempted. The remedy no longer moves later cards | `TeamForgeryTest.WithheldManifestIsDecidedAfterRestartOfLedger` |
| A writer adds a file without valid parity, and another member's update omits it | Checking parity needs the whole stripe, whose other files that member may lack. Not attempted | `TeamForgeryTest.UpdateAddsParityThatWriterHasOmitted` |
| After `unfreeze` for a lost roster, a removed owner has access until another owner repeats the removal | The proofs have only the roster's version | `TeamRecoveryTest.UnfreezeAdmitsNoRemovedOwner` |
| The backup is older than a team, the log is lost, and so is every member's home | Only homes and the ledger have the roster. Not attempted | `TeamRecoveryTest.KitFindsTeamThatBackupAndAllHomesLack` |

**Ruled out:** Hiding a writer's ETags would not protect a sync tool. It then compares sizes and times, which the writer chooses too.
