# Nodes with only IPv6 became active without a chunk

**Found by:** an independent tester (a model), membership.

**Symptom:** They admitted only each other and were `active`. Where the others ranked them, 39 of 40 chunks lacked a
member.

**Cause:** A failed dial always counted against the dialled node, although that node kept calling.

**Fix:** `UndialablePeers` counts the members whose dials fail while they keep sending requests, and bootstrap nodes
that answer in another address family than their record has. If they outnumber the IPv4 peers of the table, the node
deactivates its positions and names the cause. Only first-hand messages count, because anyone can gossip the records of
dead nodes.

**Failed attempt:** The evidence was first kept for each bootstrap node. Visits go to a random one, so in a network without
an IPv6-only bootstrap node, 2 of 5 nodes were still active after 7 minutes.

**Cost:** Such a node stores nothing. It can be active for the few minutes that the evidence takes.

**Tests:** `tests/faults/membership/test_ipv6_only_nodes_form_no_separate_network.py`,
`OneWayTest.MemberThatCannotDialKnowsItUntilItCan`. The simulated network has no IPv6.
