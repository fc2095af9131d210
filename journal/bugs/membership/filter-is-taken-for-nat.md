# A dialable node stayed relayed after a false NAT verdict

**Found by** an independent tester (a model), membership, and `larkspur-sim run tiny-network --seed 9106`.

**Symptom.** In a small network, a node stayed relayed for good after a fault, and its status blamed a NAT.

**Causes.** Two faults look like a stateful NAT in one round, and refuting the verdict needs a witness that has been uncontacted for 10 minutes.

| Fault | Fix |
|---|---|
| Only some nodes can dial the node | Before the verdict, it contacts the failed witnesses and has them dial again. A NAT would now admit them. If they still fail, a joiner counts as closed, and a member asks its siblings |
| Seed 9106: the firewall opened during the second round, after one dial had started. The first round had no result of a contacted node, because its server was dead | A dial shows a NAT only if a contacted node has passed in an earlier round |

**Failed attempt.** Using a newcomer as the witness of a relayed node. The newcomer asks for a dial-back first, which opens the NAT.

**A second tester** (a model) found that the new test was skipped if only one witness had failed. That witness now dials twice.

**Cost.** Up to three calls and one round more before a NAT verdict.

**Still open.** A true verdict outlasts the opening of the port where every node is contacted within 10 minutes: `UnprovenNodeTest.PortThatIsOpened*`. The node works through its relays.
A fix needs two members that send each other no packet for 10 minutes, and so a relayed path for all their calls.

A filter that ends between the second round and the new test also still gives the verdict: `test_filter_leaves_no_nat_verdict[short_filter]`. [A later fix](ended-filter-is-taken-for-nat.md) closed that, despite this doubt:
passes of witnesses that have just started would have to outweigh the drops, and those are also what an inherited NAT mapping shows.

**Tests.** `test_filter_leaves_no_nat_verdict[one_witness]`, `test_node_goes_direct_after_false_nat_verdict.py`, `UnprovenNodeTest.JoinerDoesNotTakeAFilter*`, `DialabilityTest.FirewallThatOpensAfter*`.
