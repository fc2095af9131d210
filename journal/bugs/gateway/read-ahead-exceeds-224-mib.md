# Four slow ZIP downloads made the gateway read 487 MiB ahead

**Found by** an independent tester (a model), connectors.

**Symptom.** Memory and traffic were twice the documented 224 MiB.

**Cause.** A new reader got a share of the budget, but the earlier ones kept what they had. Archives and files
had a budget each.

**Fix.** There is one budget. A new reader shrinks the windows of the others, paused ones first. An archive's
window grows with what is read.

**Cost.** Archives together read at most 128 MiB ahead, which may lower their rate on a long, fast path; that
was not measured. Pieces that are taken back are fetched again.

**Tests.** `tests/faults/connectors/test_read_ahead_stays_within_224_mib.py`;
`FileReaderTest.PausedStreamsShareWhatOthersLeaveOfTheReadAhead`.
