# A direct node never admitted a relayed sibling that could not dial it

**Found by** an independent tester (a model), membership.

**Cause.** A dialable caller reached a relayed node only by a dial-back, which a shared router without hairpin NAT prevents.

**Fix.** After two failed admissions the relays carry the calls. A dialable sibling must confirm that it has admitted the node, so one that can dial nobody stays out. Each probe still tries a dial-back first.

**Failed attempt.** The trigger of the detours, a minute of refused or dropped dials, missed dial-backs that are dropped: those end as a slow answer of the relay.

**Tests.** `RelayedNodeTest.DirectNodeAdmitsARelayedSiblingThatCannotDialIt`; `test_direct_node_admits_relayed_node_behind_its_router.py`.
