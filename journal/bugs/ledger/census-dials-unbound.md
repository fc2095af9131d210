# The ledger reached no node in the test bed

Moving the census to threads of its own (`09fa4c9f`) gave it a second transport. Only a listening transport derived its source address from `--listen`, so the new one dialed from the default address.
The test bed resets such dials, because they would bypass the shaper.

So every one-machine scenario from `09fa4c9f` to `649e24fc` ran without census, audits, the beacon's density and the list of live nodes. No check noticed: uploads, payments and the log use other connections.
The counter of these dials was in each record, but nothing read it. A model that had not written the change found the warning in the ledger's log.

The transport now binds the address, and one such dial makes a run invalid. The administrator's commands, which have no address, are exempt by their group id: an exemption by destination would have hidden this very bug. The runs of that period are not counted in the results.
