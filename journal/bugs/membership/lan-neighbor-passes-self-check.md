# One witness inside a firewall made a node believe that it was dialable

**Found by:** an independent tester (a model), membership.

**Symptom:** The node stayed `active` and `direct`, while all outsiders had evicted it.

**Cause:** One nonce outweighed any number of failures, and no node ever learned that its siblings had not admitted it.

**Fix:** Witnesses in the own subnet are avoided. The answer to a ping says whether its sender is admitted, and
`AdmissionSurvey` has 12 random siblings dial the node. Those that fail become witnesses, one of which must pass before
any pass counts, so the node becomes relayed and stays so. A node that is still rejected after 3 minutes, such as a
relayed one behind two providers, deactivates its positions and says why.

**Failed attempt:** At first only a subject's negative answer started a survey, and a sibling answered from its table.
With half of the siblings filtered, 14 of 40 seeds did not notice in time: no subject had dialled the node. Now a survey
requests a dial, and also follows a round whose first witness did not pass, and new relays.

**Cost:** Three added wire fields. A survey is 24 pings and 12 probes. A filter that affects under a third of the
siblings is not acted on.

**Tests:** `tests/faults/membership/test_lan_neighbor_cannot_pass_self_check.py`, `OneWayTest`.
