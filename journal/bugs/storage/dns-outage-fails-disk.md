# A DNS outage made nodes declare their disks failed

**Found by:** an independent tester (a model), membership.

**Symptom:** With silent name servers, nodes withdrew all positions because a test write had not finished
after 30 s.

**Cause:** `getaddrinfo` and UPnP shared the four threads of the disk.

**Fix:** Host lookups and port mapping have threads of their own. The wait for an advertised name keeps one
resolver, so it queues one lookup.

**Cost:** Four more threads in a process that resolves a name.

**Tests:** `test_dns_outage_is_no_disk_failure.py` in `tests/faults`; `HostResolver.BlockedLookupsDoNotDelayDiskWork`.
