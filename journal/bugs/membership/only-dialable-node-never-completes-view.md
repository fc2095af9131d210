# The only dialable node never completed its view again

**Found by** an independent tester (a model), membership.

**Cause.** A view needs a lookup, and a lookup asks no relayed node.

**Fix.** If the lookup fails and all peers are relayed, two of them list the section.

**Tests.** `RelayedNodeTest.OnlyDialableNodeCompletesItsViewAfterASuspension`; `test_sole_dialable_node_completes_its_view.py`.
