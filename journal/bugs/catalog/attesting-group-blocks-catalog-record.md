# Can a group that attests but does not store block a catalog record?

**Found by:** an independent tester (a model), client, as a lead. It was not reproduced.

**Suspicion:** A record gets another variant only if no majority of its group attests (`check_group`).

**Attempts:** Each had three faulty nodes among seven, and up to 30 `rename` commands.

- With full nodes, and with test nodes that quote but fail each `StoreChunk`, all commands succeeded (one run each).
- With write errors, `rename` failed with `unavailable`. Those nodes had become `syncing`, which left four active nodes
  for groups of five.
- Appending further variants for a record that is unsaved after 5 s changed neither of the last two outcomes, and could
  take eight catalog entries for one record. It was dropped.

Nodes that quote but withhold every receipt were not tried.
