# How an import recognizes a transfer

## Problem

Release 0.3.0 knew a row by its reference and by the hash of its cells. With four formats, one transfer has up to four hashes and ids. Bug reports of other importers
(Odoo's bank-statement-import, Actual, Buckets, ing2ofx) show that ids are also absent, repeated within a file, reused in later years, and generated anew for each download.
A transfer must be neither credited twice nor taken for an earlier one.

## Options

| Identity | Fails when |
|---|---|
| the bank's id | it differs between formats (credited twice), or is reused (dropped in silence) |
| account, amount, date and a count within the file | formats give different dates (twice); a payer sends the same amount to two bank accounts, or a day comes in two statements (dropped) |
| the same, only for equal bank accounts | camt has an IBAN, MT940 often a national number, and CSV none; comparing them is another guess |
| **both as evidence, with a third outcome: ask** | the treasurer must decide once per change of format |

I chose the last; `docs/design/bank-import.md` has its rules. The cost is bounded by `--recorded-rows all`, and a decision is stored, so the file then imports with status 0.
Release 0.3.0 made the treasurer reverse a manual deposit or type in the row; both still work.

## Details that took thought

- **Identical rows in one file.** One of the public CSV samples has two real, identical rows, but so does a file pasted from overlapping exports. Both are credited only if
  balances prove it. Otherwise the second is held back.
- **Two statements of one day** can each have an identical entry without an id. A running balance in the hash would tell them apart, but depends on the order of entries. The balance at the end of the day
  changes if the first export was made at noon. The balance at the start of the day has neither fault.
- **Rows of earlier releases** have no stored date. They are matched by their hash, which is unchanged, or their reference. Otherwise only the time of the import bounds them.
- **Storage.** The origin is one more key in `journal_references`, so it follows its deposit through reversals, backups and the log without further code.

## What failed

- I first distrusted a CSV file's ids after its first day, as for statements. `test_csv_accepts_date_range_title` then had 3 of 15 transfers held back: equal transfers of one day in separate files.
  The treasurer has confirmed that column, so it is now trusted unless its values look like row numbers.
- The first message named the oldest similar deposit. For a standing order that 0.3.0 imported at each month's end, that is the previous month's, and a treasurer who compares the two
  would pass `--new-rows` and credit twice. It now names the most likely ones and counts the rest.
- The random test imports 8 periods of a history of 12 equal transfers, in random formats and kinds of id. In 15 of 5,000 seeds it reported a row as recorded that it had not seen credited.
  Row numbers as ids can swap two otherwise identical transfers of one day. The test now counts per day where a format has row numbers, and follows each transfer otherwise; then all 5,000 seeds passed. It runs 60 by default.
