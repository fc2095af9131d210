# A mount in a container failed requests on any signal

**Found by:** an independent tester (a model), connectors.

**Symptom:** `readdir` failed with `EINTR` for a reader with a timer.

**Cause:** A regression: a caller that `/proc` does not show counted as terminating. FUSE reports pid 0 for one outside
the PID namespace.

**Fix:** Only a signal that is seen ends a request.

**Cost:** Such a reader, if killed during an outage, stays until its request ends, as in 0.2.0. FUSE does not tell the
signal.

**Tests:** `tests/faults/connectors/test_mount_in_container_restarts_interrupted_reads.py`.
