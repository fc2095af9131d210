# Silent connections from 32 or more subnets delayed other handshakes

**Found by:** a review of a related fix (a model).

**Symptom and cause:** Each subnet could keep four of the 128 handshake slots for 2 s, so the kernel's queue drained at 64 connections a second.

**Fix:** Two rules, which apply only while all slots are in use:

- Without a whole ClientHello, the 2 s count from the TCP handshake. Such connections then delay the queue by 2 s in all, from any number of subnets.
- A subnet has a budget of 16 s for handshakes that fail, which refills at 6 s a minute. Beyond it, its handshakes give way at once to a lasting backlog.

**Cost:** At the limit, a dialler that needs 2 s to send its ClientHello loses its connection sooner. By calculation, about 1,300 subnets that replay
a ClientHello can still fill a node's slots, and a flood can still overflow the kernel's queue or use up the CPU.

**Tests:** `ListenerTest.SilentConnectionsOfManySubnets*`, `PartialHellosOfManySubnets*` and `AbandonedHandshakesOfManySubnets*` fail without the fix.
`BurstOfSlowDiallersLosesNoHandshake` guards the honest case.

**Rejected:** Evicting sooner fails the honest bursts of a mass restart. Evicting only connections without any byte is evaded with one byte.

**Still open.** `ListenerTest.ReplayedHellos*` shows the replay with 4 slots and 41 subnets. Two more ideas were rejected without a trial. A shorter wait while most handshakes fail only raises the number of subnets, and hits starved diallers.
Preferring known subnets does not help, because keys are free, and a dialler's address is unknown while it waits in the kernel's queue.
