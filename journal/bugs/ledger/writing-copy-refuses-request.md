# A copy of the ledger said that it wrote the log, and refused the next request

**Found by** `make accounts-campaign`, seed 3901, once [deterministic markers](markers-start-second-history.md) had changed every trace.

**Symptom.** Two ledgers ran on copies of one database. 20 s after the last fault, one reported the state `writing`, and then refused a deposit's repetition because the other "has started later and is running".
The model sends that request once, after it has changed that copy's database directly. The step ended there, so its later comparisons of a balance and the escrow failed too, by that step's 129 units.

**Cause.** Not traced. The refusal is the fence between two copies, and the failed step confirmed nothing.

**Fix.** None at the time. With [one writer per term](../../decisions/ledger-one-writer.md#when-to-take-over), a process preempts a running writer only in its first 5 s, and the seed passes.
That late preemption fits the symptom, but the old trace was not followed to it.

**Tests.** `LatePreemption/ModelTest.*`, `OwnDatabaseTest.ProcessThatStartsWhileCutOffPreemptsNoWriterLater`.
