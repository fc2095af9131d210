# The section dialled a dead relayed node again right after evicting it

**Found by** `FailureReportTest.KilledRelayedNodeIsEvicted*` on [other seeds](failures-on-other-seeds.md), 16 of 100.

**Causes.** An eviction spreads over 4 s. Each comparison of tables in that time nominated the dead node again, and each dial cost its relays three requests.
On 1 seed of 200, the rate limit of checks also postponed an eviction by the relays' reports, which needs no probe.

**Fix.** For 12 s after an eviction, a comparison nominates only a newer record of that node. The rate limit no longer applies to those reports.

**Cost.** A comparison readmits a wrongly evicted node up to 12 s later, unless that node disputes the reports or calls.

**Test.** That one, in `test_membership_holds_on_other_seeds`.
