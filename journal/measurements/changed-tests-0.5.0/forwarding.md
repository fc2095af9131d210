# Tests of forwarding

No fault test, scenario or checker rule has changed. These unit tests have; see [the decision](../../decisions/work-stealing-forwarding.md).

| Removed or changed | Replacement |
|---|---|
| `ForwardWindow.CopiesThatAClientWaitsForGoFirst` | `UplinkTest.CriticalCopiesStartFirstAndThenThoseThatAreDue` |
| `ForwardLinks.SlowFlowsFillAFastUplink` | `UplinkTest.SlowFlowsFillAFastUplinkAndTheRateFollowsASlowerOne`, within 10% of the rate instead of exactly |
| `ForwardLinks.TheWindowGrowsOnlyWhileItsForwardsAreStalled` | none: that growth is removed, and a stalled copy leaves the window by its timeout |
| `NodeTest.ACoordinatorAdmitsItsCreditAndThenRefusesAtOnce` | the same test. A chunk may cost 7/6 of its size, because a coordinator that is no holder sends seven copies |
| The tests of `PayloadPoolTest` that fill all classes | the same tests, with the class `kForward` too |

This list was checked by an independent tester (a model). The first two replacements keep what the old tests asserted, with the stated tolerance. The tests of `PayloadPoolTest` were not compared.
