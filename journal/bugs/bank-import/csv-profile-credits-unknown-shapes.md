# A CSV profile credited rows of shapes that it had never seen

**Found by** a model, with files written for the purpose. Each profile was saved from one settled row, and each import exited with status 0.

| Later row | Profiles at first | Release 0.3.0 |
|---|---|---|
| `Pending` as the id, booking date or balance, or in a column that was empty | credited | refused |
| a new word in `Estado`, `Buchungsstatus`, `TransactionStatus`, or `Débit` in `Sens` | credited | refused |
| no id yet, then with an id two days later | credited twice | credited once |
| no booking date and no balance | credited | credited |
| an unquoted comma before an empty last column | EUR 2026 for 50, and 1 for 1,234.50 | the same |
| the same with debit and credit columns | counted as outgoing | refused |
| the file ends within the last amount | EUR 12 for a longer amount | the same |

A column was watched only if its name was in an English list, or the sample proved it to be a category. That fails open, above all for a treasurer's first export with one test transfer.
Now each column is watched until it proves to be free text, by a payment code or a fourth value. All cells with a digit count as one value, so dates, ids and balances need no rule of their own.
The cost: after a sample with fewer than four payers, a new name is held back until the profile is saved again. More words in the list would have fixed only these examples.

The profile also stores the cell count of the sample's shortest row; the longest would let a faulty sample confirm its own fault.
A last line without a line end is held back if its last cell is the amount and has fewer decimal places than any of the sample.

Still credited, as in 0.3.0: `PENDING:` before the payer's text, which a payer can also type, and a row with a future date.
