# A recorded row took the wrong deposit, and the next row was credited twice

**Found by** reading `row_matching.cpp` (a model), then confirmed with the programs.

An OFX file has two equal transfers on days 1 and 5. MT940 dates them 4 and 8, well within the 6 days that the design allows.
The treasurer rightly calls the row of day 4 recorded, and the ledger assigns it to the nearest deposit: that of day 5.
The row of day 8 then has no candidate, since one deposit has its source and the other is 7 days away. It was credited: EUR 150 for 100.
Manual deposits and those of release 0.3.0 have no date, so their assignment is a guess even for monthly transfers, and the guessed date then excluded the right row of any format.

The random test had missed it because it never decides a row, and all its formats agree on dates.
`CorrectDecisionsNeitherDoubleNorDropATransfer` does both. Before the fix, 104 of its 1,000 seeds credited a transfer twice; after it none. CI runs 70.

| Option | Verdict |
|---|---|
| Assign the oldest candidate | Wrong as soon as files come out of order |
| Let the treasurer name the deposit | Equal transfers look the same to a person too, and `all` would be lost |
| Never exclude an assigned deposit | Each later transfer within 6 days, or 14 after a manual one, would need a decision |
| Search for an augmenting path | Chosen. It holds a row back only while a deposit without a row of that source is reachable |

Nothing new is stored: a row is certain if the deposit has its reference, and assigned otherwise.
My first test expected one round of decisions to suffice. In 10 seeds a decision put another row of the file in doubt, which is safe, so the test now decides until no row is held back.
