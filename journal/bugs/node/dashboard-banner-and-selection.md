# The dashboard contradicted its figures, and moved the selection

**Found by** an independent tester (a model), browser.

**Symptom.** An isolated node "earns nothing at the moment" while Earned rose. A selected payout account
became the whole block after 3 s, so the wrong text was copied.

**Cause.** The ledger still audits a node that has lost its peers. Each refresh replaced the elements.

**Fix.** The banner says that the fault reduces or ends the earnings. A refresh changes only the texts that
differ.

**Tests.** `tests/system/test_node_dashboard.py`.

**Mutation check:** The tests of the selection and the banner fail with the earlier `dashboard.js`.
