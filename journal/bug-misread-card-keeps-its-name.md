# A misread card keeps its name in a project

**Found by:** an independent tester (a model), client.

**Symptom:** By reading: a copy that fails `--verify` stays `A001`, and the good repeat becomes `A001 (2)`.

**Cause:** A card is added before it is verified, and a project never replaces anything.

**Fix:** The order stays. Two reads that differ do not show which is right, and the first may be the last that a dying
card gives, so it must stay listed. `put` now says that the project keeps a doubtful copy, and under which path.
