# `sudo larkspur-node init` left a node that exited at every start

**Found by** an independent tester (a model), operators.

**Cause.** It wrote `downlink` as root with mode 0600.

**Fix.** When root runs `init`, the files that it can write get the owner of the data directory, also those of an earlier run. A refusal would break `larkspur-node-setup`, which runs it as root.

**Test.** `test_init_as_root_leaves_node_startable.py`.
