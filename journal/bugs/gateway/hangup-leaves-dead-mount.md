# Closing the terminal left a dead mount

**Found by** an independent tester (a model), connectors.

**Symptom.** After SIGHUP the directory stayed mounted, without a process.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP unmounts too, unless it is ignored, as under `nohup`.

**Tests.** `test_hangup_unmounts`.
