# One peer could fake widespread overload

**Found by:** a review of the project's records (a model).

**Symptom:** 17 pings kept stopped nodes in their receiver's table for minutes.

**Cause:** `LocalHealth` counted messages, even those of nodes that it had not admitted.

**Fix:** It counts admitted peers, each once, and needs at least three.

**Tests:** `OverloadTest.FalseOverloadOfOnePeerDelaysNoEviction`.
