# A repeated `unfreeze` ended a later freeze

**Found by** an independent tester (a model), operators.

**Symptom.** After freeze, unfreeze, freeze and a restore by the guide, the account could spend.

**Cause.** The last freeze came back from the nodes before the administrator repeated the earlier `unfreeze`, and the
guide repeated no `freeze`.

**Fix.** The guide repeats both. While a restore is pending, `unfreeze` refuses an account whose last known state is
frozen, unless `freeze` was repeated first.

**Cost.** A new `unfreeze` of such an account needs `freeze` or `reconcile` first. One more column in format version 3.

**Tests.** `WitnessesTest.FreezeOfUnknownAccountSurvivesRestoresThatCountPastTheNodes`,
`tests/faults/operators/test_restore_keeps_later_freeze.py`.
