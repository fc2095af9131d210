# A listed link never reached the nodes

**Found by:** an independent tester (a model), operators.

**Symptom:** The links of an interrupted `put` and of an upload by 0.1.0 were lost with a ledger restore and
the home.

**Cause:** Only an upload's own `put` stored its record on the nodes, and nothing remembered that it had not.

**Fix:** The home records which records have receipts. Every command that reads the catalog stores the others
that add a link or rotate the secret; `verify --all` and `repair --all` fail if that does not succeed.

**Cost:** `state.sqlite` has version 3. An upgraded or recovered home stores each such record once. While one
cannot be stored, a command that reads the catalog takes up to 15 s longer.

**Tests:** `tests/faults/operators/test_saved_link_reaches_nodes.py`,
`tests/system/test_killed_commands.py`.
