# A node behind NAT passed as dialable if most nodes shared its subnet

**Found by:** a developer (a model), with the scenario `mass-join`.

**Symptom:** A joiner behind stateful NAT lost power before its first verdict. After its restart it was `direct` for the remaining 3 minutes of the run, and in 41 tables.

**Cause:** Since 57adf04, the self-check ignores all nodes of the own subnet once it knows two others. Here 153 of 180 dialable nodes were in that subnet.
The few others are likely to have a mapping of the earlier process, and five of them had just restarted, which erased their contact logs. Among so few witnesses one pass counts.
Later rounds found them all contacted, and accepted their passes, although many uncontacted neighbors existed.
The run has no log of its rounds: this is inferred from its plan, and both steps were reproduced on virtual time.

**Fix:** If the filter leaves under 6 uncontacted witnesses, a pass is followed by a round that includes the neighbors. That round can only refute the pass, since a
neighbor may be behind the same perimeter firewall. A member also asks a peer of another section for contacts first: siblings list mostly nodes that it has contacted, so that detection took over 120 s.

**Wrong guess:** Overload. 640 simulated restarts on shared cores, each node in a subnet of its own, gave no false pass.

**Cost:** One more round in each self-check, only in such networks. A node whose neighbors' dials are dropped becomes relayed.

**Tests:** `SubnetWitnessTest`; scenario `mass-join`.
