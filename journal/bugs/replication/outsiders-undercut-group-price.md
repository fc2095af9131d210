# A payer could pay less than the chunk's group asked

**Found by** a review of the project's records (a model).

**Symptom.** Floor quotes of three nodes at ranks 6 to 15 were accepted, whatever the five members quoted.

**Cause.** The ledger accepts signers up to rank 15, for clients whose view of the group differs from its own.

**Fix.** The census records each node's price. A price to which a node beyond the group has contributed must
not be below that of the group's majority, which a fresh lookup confirms. Accepting only members would refuse
honest payments during churn. Before a process's first census, each chunk costs a lookup, and the members are asked for their
prices if a signer is not among them. A payment whose lookup fails then gets `busy`.

**Tests.** `UndercutTest.NodesBeyondGroupCannotUndercutItsPrice`.

**Mutation check:** Both cases of the test fail without `check_group_price`.
