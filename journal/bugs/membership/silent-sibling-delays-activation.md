# One silent sibling delayed each activation by minutes

**Found by** an independent tester (a model), membership. A regression of [the acknowledgements](activation-is-not-acknowledged.md).

**Symptom.** Beside one stopped process, joiners were active after 105 s instead of 14, and uploads stalled for up to 76 s. Beside one path that drops large packets, a joiner needed 195 s.

**Cause.** The wait ended with the sibling's eviction, but a joiner never admits such a sibling. It stays pending for as long as peers list it, and for a minute more.

**Fix.** Without overload the wait ends after 30 s. A process that has paused for that long lists its section again before it signs, and gossip reaches a running one.

**Tests.** `test_paused_sibling_delays_activation_until_eviction.py`, `test_joiner_activates_beside_stalled_path.py`, `SignerTest.SiblingThatStoppedBefore*`.
