# A failed lookup of the proxy's name ended a command at once

**Found by** an independent tester (a model), connectors.

**Symptom.** Status 75 despite `--retry-for`, or `NO_PROXY=*`.

**Cause.** The name was resolved once, before the session existed, and one address was kept for good.

**Fix.** A failed lookup fails only the dials that need the proxy, which are retried as usual. The session
repeats the lookup each second until it succeeds, and then every 15 s. Of several addresses it takes one that
accepts connections.

**Tests.** `tests/faults/connectors/test_proxy_lookup_is_retried.py`.
