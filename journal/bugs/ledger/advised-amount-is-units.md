# The advice for an ambiguous amount credits units

Found by an independent tester (a model), operators' tools. For '1.000 €' the refusal advised "1000", which is 1,000 units. Both alternatives now have the currency's code.

Test: `CurrencyTest.NamesCauseOfRefusal`.
