# A name resolved in an incomplete catalog

**Found by:** an independent tester (a model), clients.

**Symptom:** After a ledger restore and one command during an outage of the nodes, `get NAME` succeeded with an old
project, and `put --into` forked it.

**Cause:** Only listings checked for missing records, and a failed fetch of one was not repeated for 10 minutes.

**Fix:** Each command fetches missing records. While one is missing, a name, `put --into`, `rename`, `forget` and adding
parity fail as `ls` does, a verdict stays in the home, and `init` gives no upload count.

**Cost:** While no node supplies a record, each command that reads the catalog takes up to 8 s longer. If the ledger,
the nodes and all homes have lost it, those commands fail until [its loss is accepted](lost-catalog-record-blocks-names.md); links, and `put` without `--into`, still work.

**Tests:** `tests/faults/client/test_incomplete_catalog_resolves_no_name.py`.
