# A node checked a lost mapping's port for good

**Found by** an independent tester (a model), membership.

**Cause.** After a failed renewal the mapped port stayed advertised, while the advice named the listening port.

**Fix.** Once the renewal and the self-check have both failed, the node advertises the listening port. A UPnP mapping that one of another port replaces is released.

**Tests.** `PortMapperTest.AdvertisesTheListeningPortOnceALostMappingFailsItsCheck`, `ReleasesAMapping*`; `test_node_uses_forwarded_port_after_lost_mapping.py`.
