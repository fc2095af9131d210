# CSV exports: a confirmed profile instead of word lists

## Problem

The import classified statuses and headings with 14 word lists. Each `journal/bug-csv-*.md` added words or exceptions, and nine tests still showed wrong results. No list can know
that `Tila` = 2 or the heading `Katevaraukset` means pending, or that "Work in Progress Films" does not.

## Decision

An import compares a file with what the treasurer has confirmed, and no longer interprets words. A line is a transfer if it names an account or has the confirmed shape, and a title if
its words stood above the confirmed header. Any other line holds back the rows below it. Column names and debit indicators remain only as defaults for the proposal.

| Question | Rejected | Chosen |
|---|---|---|
| Where profiles live | the database: needs requests and a table, for data that can be confirmed again | a file in the ledger's directory, which a backup copies. A row's source derives from the header, so a lost profile cannot cause a double credit |
| Lines between or below the rows of the confirmed file | learn them: an empty "Pending" section would be learned as harmless | only `--note` and `--settled-heading` |
| Lines above the header | learn a set: "Pending / none / Booked / header" would admit "Pending / header" | the last one is stored apart, and none is learned if the header repeats |
| Columns in which a new value holds a row back | all: each new payer would be held back. Only `--settled`: a new type such as "Reversal" would pass | those named like a status or type, and those with at most 3 words and 3 counterparties per word. Numbers need `--settled`, since a statement number also is constant in one file |
| Day or month first | an option | the orders that fit the whole column; if two do, a row has both dates, which can only hold more back |
| Exports without an id, which most public samples are | refuse, as before | the date and the row's hash |

## What real files corrected

- One bank does not escape quotation marks. `"UAB "Name""` joins two cells, and the row shifts. The first version learned that row's shape, and proposed the currency column as the debit indicator.
  Such rows now confirm nothing, and a row with too few cells is refused whatever its sign.
- A short row whose amount had shifted left was counted as outgoing, as if it were in a debit column. It is now named.
- A last row with a mistyped code and an odd id counted as a note. An unknown line with an amount is now named unless it has only a label.

A heading that has a date, an amount and whatever id the profile expects cannot be told from a transfer. The design page states that limit.
