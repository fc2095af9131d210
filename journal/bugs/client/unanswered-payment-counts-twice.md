# An unanswered payment counted in the wrong home

**Found by:** a review of a related fix (a model).

**Symptom:** By reading: `cost` counted a chunk twice if one home's request was lost, another paid, and the first sent
it. It omitted a chunk whose answer was lost and that another home sent.

**Cause:** A home guessed that it had paid for a chunk if it had an unanswered request and had to send the chunk.

**Fix:** It keeps the id of each unanswered batch, and asks the ledger under that id, without quotes, whether the batch
was charged.

**Cost:** One request for each such chunk. `unanswered_payments`, which is new in version 3, has the ids in place of a
count.

**Tests:** `test_unanswered_payment_counts_once_across_homes`.
