# Programs that waited for the mount survived SIGKILL

**Found by** an independent tester (a model), connectors.

**Symptom.** During an outage, `ls` and `dd iflag=direct` stayed in state D.

**Cause.** The mount ignored the kernel's interrupts, and no signal ends an asynchronous direct read.

**Fix.** Lookups, listings and reads end with `EINTR` once the caller has a terminating signal pending, and
direct reads are synchronous. Answering every interrupt was rejected: a timer or SIGCHLD would fail a
`readdir`, and raise SIGBUS in a mapped file.

**Tests.** `tests/faults/connectors/test_mount_reader_can_be_killed.py`;
`tests/system/test_mount_signals.py`.
