# A relayed node noticed its opened port late

**Found by:** the scenario `partitions`: 138 s against a limit of 120.

**Cause:** An undialable node checked every 45 to 75 s, so two rounds without a pass missed the limit. The real log has no lines about rounds, but a simulation showed two ways to lose them.
One failure ends such a round, and each round chose the same witness, so one witness that could not dial kept the node relayed for good. And an inconclusive round was followed by the whole delay.

**Fix:** The witness that failed last comes last. An inconclusive round is repeated within 10 s, unless the node is overloaded. The interval is 40 s.

**Cost:** Half a round more per minute and relayed node, each with two requests and a failed dial.

**Tests:** `RelayedNodeTest.OpenedPortIsNoticed*`, `DialabilityTest.UndialableNodeRepeats*`. The next run of `partitions` passed.
An earlier run's evictions of three nodes that had changed their address were never traced, and did not recur in two runs and three simulated ones.
