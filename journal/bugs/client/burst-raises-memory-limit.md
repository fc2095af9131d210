# A gigabit upload exceeded 512 MiB

**Found by:** the scenario `full-scale`, in which a `put` took 650 MiB after a stall of three seconds.

**Cause:** Above 1.2 Gbit/s, `TransferWindow` allows 6 s of the further rate in memory. It took that rate over 300 ms. After a stall, all sockets take bytes at once,
so a burst of 100 MiB raised the limit from 384 to 1,389 MiB, and the reader filled it at once. Reads used the same rule.

**Wrong guesses:** Records and connections were blamed first. The failure of `section-cost` was taken for a cheap reproduction, but its upload has 1 MB.
A longer average was rejected: any time constant only moves the size of the burst that passes.

**Fix:** The limit rises only once the link has moved more than 1.2 Gbit/s could, plus all chunks in memory. No burst can be larger.

**Cost:** A link of 2.5 Gbit/s gets its further memory after 2.5 s instead of at once.

**Tests:** `MemoryLimitTest.BurstAfterStallDoesNotRaiseLimit`, and the new scenario `paused-gigabit`, which reproduces it on one machine. These runs were on busy cores, so their times compare nothing.

| Code | Load average | `put`, MiB | s |
|---|---|---|---|
| Before | 39 to 68 | 711 | 52 |
| After | 61 to 77 | 227; too slow to fill the memory, so it shows nothing | 83 |
| After | 50 to 59 | 449 | 62 |

`full-scale` has not run again.
