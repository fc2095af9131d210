# A running `put --into` failed on a catalog record that live nodes held

**Found by:** an independent tester (a model), transport.

**Symptom:** A `put --into` that ran across a ledger restore uploaded everything, and then failed with "no node supplies 1 record".
It was a regression of the [check for missing records](../catalog/incomplete-catalog-resolves-stale-project.md).

**Cause:** Any exchange with the ledger can list an absent record, but only the first one of a command fetched it.

**Fix:** Every exchange fetches the absent records that the command has not yet requested.

**Still open:** The fetch is one attempt of 8 s, outside `--retry-for`. If the nodes are unreachable then, the command exits with 75 and works when
repeated. No fix was tried; a retry must skip the records whose loss was accepted.

**Tests:** `tests/faults/client/test_running_put_fetches_absent_record.py`.

**Since fixed:** see [unknown catalog entries](unknown-catalog-entries.md).
