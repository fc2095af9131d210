# What a stolen kit can still do

It was found by a reviewer (a model), by reading.

| Case | Why it is open | Test, expected to fail |
|---|---|---|
| A kit from before `key rotate` opens a later roster | Only the ledger and the members have the roster. A member can hand over the secret itself, and only the ledger can tell an owner which key is the member's current one, so a box for that key stops neither. It would lock out an only owner who has lost the later kit, and whom the administrator readmits | `TeamRecoveryTest.EarlierKitOpensNoLaterRoster` |

**Ruled out:** Hiding a writer's ETags would not protect a sync tool. It then compares sizes and times, which the writer chooses too.
