# A node behind a stateful NAT became a direct member of a starting network

**Found by** `make sim-campaign`, in `busiest-relays --seed 1741`.

**Trace.** The network had about six dialable members. The node's rounds had two uncontacted witnesses, which gave no result, and one server's request timed out after 15 s.
That outlasted the wait for a witness, so at 29.6 s it became dialable [without a proof](stateful-nat-without-witness.md), and then contacted every possible witness.
Its admission probes found up to 8 of 12 siblings that could not dial it, but its self-checks passed, as each witness was contacted. It gave up its positions at 683 s. The run has no other kind of violation.

**Fix.** None was tried. A longer wait would only move the seed, and delays the start of every small network.

**Test.** `test_simulation_has_no_violation[busiest-relays --seed 1741]` is expected to fail.
