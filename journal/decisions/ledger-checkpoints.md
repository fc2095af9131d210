# How the ledger notices that its books have gone back in time

Only a copy made by `backup` was marked as restored. A disk snapshot, a lagging PostgreSQL standby or the old
directory of a moved ledger was served as current. Nothing on the ledger's host can tell these from intact books,
since all of it may be old. So the evidence has to be on the nodes.

| Option | Why not |
|---|---|
| A file beside the books | It goes back with a snapshot. |
| A signed, rising number on the nodes | Old books that take deposits while the nodes are down count past it. A checkpoint therefore has a random id too, and the books list their last 65,536. |
| Nodes keep the highest number and return the previous one | One lost response destroys the evidence. The exchange is a compare-and-swap instead. |
| Only the census carries it | It takes up to 50 minutes, so a rollback to before a recent payout would go unnoticed. The census still carries it, for the case that all witnesses have changed. |
| Compare only at the start, or with a lease | Two copies that both run each spend the same balance. In the test the second payment follows the first within a second. |
| Store the checkpoint before the change | A standby that lacks only the last commit would go unnoticed, and refused requests would create checkpoints. |
| A majority of witnesses for every request | Overloaded volunteers would stop all payments. A request waits for 2 of 8, and for 1 s at most. |
| A `move` command with a generation that nodes enforce | It covers only the moves that use it. |

Restored books catch up by themselves, without `reconcile`, so that uploads resume without the administrator.

## Costs

- Each account request waits for one round trip to the second fastest witness. A change waits for a second one,
  one more commit, and that witness's `fsync`. Concurrent requests share all of these. This was not benchmarked.
- A ledger that starts while it reaches no node serves no balance, catalog, payment or payout, even with intact
  books, since it cannot know. Registration, single deposits and reports work. The first version also refused `larkspur init`,
  which broke `devnet up`: a volunteer needs an account before a node can run. `init` now reports an unknown balance.
- After a restore no account is served until the scan has covered the nodes, or the administrator waives that.
  Books that never had witnesses and find no node still register nodes and show balances, with a warning: their network
  may never have had a node.

## What remains

Since the [change log](ledger-change-log.md), only earnings that no payout covered are forgotten; they return to the escrow. The other cases have
one form: the ledger sees exactly what a ledger with intact books sees while some nodes are down. No mechanism can refuse in one and serve in the other.

| Case | What it cannot be told from | The only fix |
|---|---|---|
| A deposit is entered while no node is reachable, and the disk is rolled back before one returns | no deposit: no machine has a trace of it | refuse all bookkeeping while the nodes are down. Payments [are refused](../bugs/ledger/change-reaches-no-node.md); a deposit is in the bank's export |
| Of 7 nodes, 3 miss a change. After a rollback only those 3 are up, and confirm the books | intact books with 4 nodes down | serve nothing until a majority of the recorded witnesses is back. Payouts [do wait](../bugs/ledger/stale-nodes-confirm-old-books.md); the rest is corrected when a fourth node answers (`ThreeNodesThatMissedChangeDoNotConfirmOldBooks`) |
| [Two copies](../bugs/ledger/two-copies-overspend.md) each reach other nodes | one ledger with those other nodes down | a majority of the witnesses for every payment |
