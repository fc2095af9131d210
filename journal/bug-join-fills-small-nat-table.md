# A join with default settings fills a NAT table of 512 entries (open)

**Found by:** a review of the project's records (a model).

**Symptom:** During a join, 14 to 23% of another program's connections failed.

**Cause:** A joiner dials every sibling, and `nat_entries` is 4,000 by default. A router does not tell its table's size.

**Fix:** None. With a default of 512, every join in a large section would take about 150 s, where 120 s is the bound.

**Tests:** `ListenerTest.DialsWithDefaultLimitsFitIntoASmallNatTable` shows the dials, and `make bench-section` the failures.
