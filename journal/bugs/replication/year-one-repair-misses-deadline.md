# Repair at year one took 810 s where the links need 409

**Found by** a review of the project's records (a model).

**Symptom.** `year-one-nat` seed 7 took 810 s, and `year-one-nat-dialable` seed 1 took 645 s. P3 allows 600.

**Cause.** [The payload pool allowed 14 fetches](../../decisions/year-one-repair.md), so nodes with 64 bands used a tenth of their downlink while they
waited for slow and busy sources.

**Fix.** Repair has 14 MiB more, which it uses only as its throughput grows. The two seeds now take 460 and 455 s (simulated, one run each;
the earlier figures were not measured again, nor were the other seeds). Postponing slow sources was not built: each chunk already takes its
quickest source, so that would only reorder the waits.

**Cost.** Up to 14 MiB of memory. `tools/bench_storm_memory.py --nodes 50` peaked at 51 MiB with 700,000 chunks, in one run; the limit is
64.

**Tests.** `Fetcher.AFastNodeUsesOverTwentySlowSourcesAtOnce`; `larkspur-sim run year-one-nat --seed 7`.
