# Release 0.3.0 reports a newer protocol as a temporary error (open)

**Symptom.** On a network with the new ranking, its `get` and `verify` name the protocol version, but end with `network_unreachable`.

**Cause.** That release's lookup turns every failure into `network_unreachable` or `overloaded`, whatever the nodes have sent.

**Fix.** None in today's nodes, by reading. Only a lookup that succeeds gets further, and they would have to answer it for a client that ranks differently.

**Test.** `test_release_0_3_reads_report_unsupported_version`, an expected failure.
