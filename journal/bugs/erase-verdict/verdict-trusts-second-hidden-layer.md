# The verdict trusted a second hidden layer

**Found by:** an independent tester (a model), client.

**Symptom:** With `xino=on`, SAFE TO ERASE came from the cache of a layer whose path was unmounted.

**Cause:** One file for each device id was examined, and there all layers share one.

**Fix:** Every file of an overlay is examined. That costs a read of the mount table for each file, also on tmpfs.

**Tests:** `tests/faults/client/test_verdict_distrusts_second_hidden_layer.py`.
