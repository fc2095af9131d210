# A put shows no delay reason during local work

**Found by:** a developer (a model), with `forwarder-failures` at `61c85c7` on two saturated cores.

**Symptom:** `P5.silence`: two uploads of 300 files stayed at 100% without a `delay` for 13.1 and 10.3 s. Both succeeded.

**Cause:** `Progress` explains an unchanged line only while a chunk, a retry or a ledger call is pending. One upload recorded its last
chunk by 359 s, and created its catalog entry at 369 s. The likely work in between is `check_unchanged` in `archive/writer.cpp`; no log confirms it.

**Fix:** None was attempted. The source check should set a delay reason. A generic reason would keep `P5.silence` from detecting a hang.

**The other failed checks:** The cores were 99.8% busy. The stream had saved 629 of 700 MiB, and ran at 5.5 MB/s, when the run ended
(`P5.endings`, `P5.success`). The P3 checks had undecided cases and no violation. 0.2.0 was not run on two cores for comparison.

**Test:** `resumed-uploads`, in `tests/scenarios/test_open_bugs.py`, had the same symptom on four cores, for 11.1 s.

**Since fixed:** A reason in `check_unchanged` would have covered one guess, and left the scan, the MHL lists and the home's database unexplained. All local work
passes through `offload_work`, so the account now counts it there. An unchanged line gets a reason only if such work ran or was pending since the previous line. A hung
coroutine offloads nothing, so `P5.silence` still detects it. Also, `add_completed(0)` restarted the 7 s without changing the line, and no longer does.
Tests: `OnlyLocalWorkExplainsUnchangedProgress`, `test_put_gives_a_reason_while_its_source_is_silent`.

**A wrong guess:** The gaps of 12 to 15 s on a machine without free memory were taken for a defect of the thread that reports stalls. They are
[older than that thread](../../decisions/stalled-client.md#silence-of-the-client).
