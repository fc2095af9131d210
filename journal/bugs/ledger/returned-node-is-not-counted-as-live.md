# A returned node was not counted as live

The ledger tells a node how many siblings it cannot see. It kept each node's "is active" from its last answered probe. A returning node that was probed while it synced,
then activated, and then fell silent, got no grace period, although a census had seen it active. A minority could so underestimate the other side.

`LivenessTest.NodeThatReturnedGetsNewGracePeriod` showed it only once faster joins had moved a probe into that window. The state now follows the newest record, from a probe or a census.
