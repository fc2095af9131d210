# Refuted: a large read does not prefer dialable holders

**Found by:** a review of the project's records (a model).

**Symptom:** Relays carried about two thirds of an 80 GB read among 7,500 nodes, although clients should prefer dialable holders.

**Cause:** A client whose dial budget is spent reaches dialable holders through relays, by design. A simulated read of 500 chunks
from 69 nodes, a third of them behind NAT, made these relayed transfer requests:

| Connections; dials in 120 s | To dialable holders | To holders behind NAT |
|---|---|---|
| 256; 4,000 | 0 | 23 |
| 15; 90 | 145 | 0 |

That explains the measured share, by calculation. With 256 connections among 7,500 nodes, 22% of the chunks have a connected holder.
The budget allows at most 33 dials a second, which is 28% of 118 chunks a second. So at least half must be relayed, unless the read is slower or
`--nat-entries` higher. The large run was not repeated.

**Fix:** None at first. Transfers now [dial beyond the budget](../../decisions/hole-punching.md).

**Tests:** `RelayedReadTest.ALargeReadPrefersDialableHolders`.
