# A `publish` or `payout` beside another one failed after it had taken effect

**Found by** an independent tester (a model), in a recorded history.

**Symptom.** `invalid_network_file`: "number 28 is not newer than number 28".

**Cause.** Each request adopted the database's file after a wait, also if another had done so meanwhile. A successor was also signed after waits, from a file that was no longer current.

**Fix.** The adoption starts again if the file has changed. A successor names its predecessor, and gets `busy` unless that is current. Any failure after a payout's transaction names the payout.

**Tests.** `test_concurrent_publications_take_effect`, `test_payout_succeeds_beside_publish`.
