# The size of the home

## The problem

A home keeps five quotes, three or more receipts and a proof for each chunk. That was 2.7 KB, of which 0.6 KB are
signatures; most of the rest repeats the address and the ids, keys and salts of five nodes. Only one such row fits a
page of 4 KiB.

## Options

Measured as the growth of `state.sqlite` for 474 chunks on 12 local nodes, one run each. Only the last was built.

| Option | Per chunk | Against it |
|---|---|---|
| Statements as received | 4.0 KB | 3.8 GB per TB |
| Dropping the quotes | | They are the evidence for the price. |
| A column for each field | about 1.1 KB, by calculation | A signature covers the bytes as received, and encoding them again may differ. Each new field needs a migration. |
| **A dictionary of repeated byte strings** | 1.7 KB | Still 1.6 GB per TB: a row has 1.3 KB, so a page holds two or three. |

The dictionary knows no message format, so it restores any statement exactly. It grows with the number of nodes, not
of chunks. Rows of release 0.1.0 stay as they are.

## 200 TB in 80 GB

That allows 411 bytes per chunk, and the signatures alone were 576. So evidence had to go. The latest million chunks keep everything. Older ones keep what shows that they were saved and
paid: the proof, and the receipts of a majority. Their quotes, which show only how the price came about, are dropped.

| Option | Per chunk | Against it |
|---|---|---|
| A row per chunk, keyed by address | about 450, by calculation | Random insertion leaves pages a quarter empty |
| Sorted files outside the database | about 330, by calculation | 750 files to search, and a move between two stores is not atomic |
| **Blocks of 256 chunks in columns, and an index by address prefix** | 343 at 100,000 chunks, 340 at a million | Two of 200 million addresses share their 8 bytes with a probability of 0.1%, and one then has wrong receipts |

Measured with `home_benchmark --receipts`, which repeats one real row. With 30,000 signers, their ids take about 6 bytes more. That extrapolates to 69 GB for 200 TB, with the recent rows.

The objection to columns, that encoding a statement again may differ, is met by trying: a row that does not come back byte for byte is stored as it is. An upload archives two chunks for
each one that it saves, so a home of 0.3.0 stops growing. Its file does not shrink.
