# A node on a private network could not rejoin while no bootstrap name resolved

**Found by:** an independent tester (a model), membership.

**Symptom:** It stayed `probing`, although four stored contacts were alive.

**Cause:** Only resolved bootstrap names permitted dials to private addresses.

**Fix:** The widest scope among the stored contacts, or a sample of the peer cache, stands in for a name that does not
resolve. One public contact keeps the ban, so a peer cannot lift it by adding records. This also closes the opposite
fault: in a DNS outage, one name that the hosts file maps to loopback permitted dials to loopback.

**Tests:** `tests/faults/membership/test_private_network_rejoins_without_bootstrap_names.py`,
`PeerAddressTest.KnownRecordsStandInForBootstrapNamesThatDoNotResolve`.
