# A chunk whose quotes expired went to the end of the queue

**Found by:** an independent tester (a model), payments.

**Symptom:** By reading: on a link where the queue takes over 10 minutes, its next quotes expire too, which
costs a variant.

**Cause:** Each round of quotes gave up the payment turn.

**Fix:** The chunk keeps its turn for as long as its group has a price.

**Tests:** None shows it; `DeliveryTest.AVerySlowLinkCarriesEachByteOnce` covers the slow link.
