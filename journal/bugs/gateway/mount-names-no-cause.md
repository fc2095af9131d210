# A `mount` that could not connect named no cause

**Found by** an independent tester (a model), connectors.

**Symptom.** Without a route, it ended with status 75 but never said "this computer is offline".

**Cause.** Servers ran without the diagnosis, also while they opened their link.

**Fix.** Opening the link is diagnosed like any command. While reads are delayed, the mount and the gateway
log the cause. The 503 page refers to `larkspur doctor`, so it shows remote viewers nothing about the host's
network.

**Tests.** `tests/faults/connectors/test_mount_names_cause_of_outage.py`.
