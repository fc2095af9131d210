# A client of 0.3.0 gives SAFE TO ERASE for a removed card (open)

**Found by:** a review of the project's records (a model).

**Symptom:** After `rm`, that release accepts the card's earlier link, to which no name leads.

**Cause:** It takes every later link of a project to have all of the earlier ones.

**Fix:** None. Only a catalog record that 0.3.0 refuses would stop it, and 0.3.0 and 0.4.0 accept the same record versions, so one
`rm` would lock every client of 0.4.0 out of the account. The earlier link, which `ls --replaced` lists, still has the card, and
`repair --all` now maintains it.

**Tests:** `tests/faults/client/test_release_0_3_denies_verdict_of_removed_card.py`, which is expected to fail.
