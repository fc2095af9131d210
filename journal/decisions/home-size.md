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
