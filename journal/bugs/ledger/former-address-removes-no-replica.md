# `replica remove` succeeded while the node stayed a replica

**Found by** an independent tester (a model), as a regression of [the repeatable removal](repeated-replica-removal-fails.md).

**Cause.** Any former address counted as already removed, even if its node had been added again under another one. `replica add` with a member's other address also succeeded without a change.

**Fix.** Both fail, and name the address under which the node is a replica.

**Test.** `test_removal_by_former_address_reports_no_success`.
