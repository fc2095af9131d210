# A restore loses a roster that no home returns

**Found by:** a reviewer (a model), by reading.

**Symptom:** After a restore without the log, a kit found no team that was younger than the backup. After `unfreeze` for a lost roster, a removed owner had access again.

**Cause:** The nodes had only the roster's version, in the proofs of the records.

**Fix:** Each home stores the roster on the nodes, encrypted by the ledger, and a restored ledger adopts it. Each proof names the member who has requested it, who so has joined.

**Rejected:** The roster as catalog records: a team of 200 would have 2,600 of them, which each new home stores again. The owners' numbers in each proof: that recovers no team.

**Cost:** One free chunk for each change of a roster, and one request and one save in each home that sees the change. `GetTeam` and the sealed owner of a proof have new fields, which 0.4.0 ignores.

**Regression, found by a tester (a model):** During an outage, each command in an upgraded home waited 15 s for the copy. It is now stored only before a record
(`HomeWithoutRosterCopyListsAtOnceDuringOutage`).

**Second regression, from the same tester's lead:** Full nodes refuse the copy, so `verify --all` of a new home failed for an intact team. If the copy fails, the home now asks the nodes for the records, and stores none
(`CatalogWithoutRosterCopyIsCompleteOnFullNodes`).

**Remains:** A change by a client of 0.4.0 has no copy until a later client stores a record, or runs `repair --all`. `unfreeze` is still the last resort then.

**Tests:** `TeamRecoveryTest.KitFindsTeamThatBackupAndAllHomesLack`, `UnfreezeAdmitsNoRemovedOwner`, `LedgerRecoversRosterThatNoHomeReturns`.
