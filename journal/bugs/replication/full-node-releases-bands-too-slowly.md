# A full node with many bands stayed a member without its chunks

**Found by** an independent tester (a model), storage.

**Cause.** It released one band every 5 s, and only after the deletions of the previous one, which take hours in a large store.

**Fix.** It releases at once the share of its bands that does not fit, and deletes for at most a minute between two decisions. If a member copy has had no room for 4 minutes, it releases all, and later takes back those that fit.

**Cost.** A large node whose capacity is lowered far below its store moves its whole share.

**Tests.** `BandReleaseOfManyBands.*`, `BandRelease.DoesNotWaitForSlowDeletions`; `test_full_node_with_many_bands_completes_groups.py`.
