# A join with default settings fills a NAT table of 512 entries

**Found by:** a review of the project's records (a model).

**Symptom:** During a join, 14 to 23% of another program's connections failed.

**Cause:** A joiner dials every sibling, and `nat_entries` is 4,000 by default. A router does not tell its table's size.

**Fix:** `NatTableMonitor` notices a full table, and the node then uses 1,000 entries, and half as many at each further detection, for a day.
Failed dials are no sign by themselves, since they are most dials after a mass failure, when a node needs its budget most. The sign is a dial that succeeds
after the kernel has sent its SYN again, while ClientHellos are not lost. The kernel's counter is used instead of the dial's duration, because
one pause of the process would make all concurrent dials look late. Kept connections can fill a table for good, so 45 s in which every dial
times out, while open connections work, count too. The table is still full for a moment.

**Rejected:** With a default of 512, every join in a large section would take about 150 s, where 120 s is the bound.

**Attempt:** A closed connection frees its entry within 10 s, so a joiner that keeps fewer connections open, or dials at a rate between the two,
might have fitted. One run of `make bench-section` with an upload of 1 MiB, on saturated cores, where even the default's joins took 214 and 275 s:

| `nat_entries`; outbound connections | Other connections that failed: dialable; relayed joiner | Join, s |
|---|---|---|
| 4,000; 640 | 19%; 12% | 214; 275 |
| 4,000; 128 | 9%; 2% | 210; 341 |
| 1,600; 128 | 6%; 1% | 339; 336 |
| 1,024; 256 | 5%; none | 329; 364 |

None was kept. The last two would pass the unit test, but still fill the table and delay every join. The siblings' dials to a dialable joiner also
take entries, and it does not pace those.

**Tests:** `NatBackoffTest.*` and `NatTableMonitorTest.*`. `make bench-section` counts the failures.
