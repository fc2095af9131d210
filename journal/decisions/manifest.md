# The manifest and the packing of small files

## Problem

One format has to meet five demands that pull apart: stream at any size, reach a random byte of an
80 GB file in few sequential fetches, cost no chunk per small file or directory, share one clip
without revealing its neighbours or paying, and give the same addresses on every retry.

## Sharing (reasoned, not built twice)

| Option | Fault |
|---|---|
| A chunk per directory and file record, as in IPFS | 5,000 files pay for 5,000 more chunks |
| One encrypted listing; `share` uploads a new small manifest | sharing costs money and needs an account |
| Each record a separate blob that its directory points to | a name, address and key more per file, and one more fetch per path component |
| **Records side by side in a block, each under `HMAC(block key, index)`** | one HMAC and two cipher set-ups per record |

With the last, a link is just the position and key of a record. Listing 20,049 entries takes 0.23 s.

Small blocks share a chunk with their parents, whose records would have to contain that chunk's own
address. An empty address therefore means "this chunk". Data and manifest never share a chunk: a
copy of a card with other modes or times would pay for all its small files again. Measured on a copy
on exFAT: 1 new chunk of 34.

## Variants

Re-encrypting a chunk under other keys would change the keys inside the records of the same chunk,
and so its plaintext. A variant is instead a second, public keystream over the finished chunk. It
knows nothing about packs, and the ledger stores only a set of abandoned addresses.

Because a variant can change an address at the last moment, a manifest block can be written only
after its chunks are paid (at first, saved; see [upload-start-and-end.md](upload-start-and-end.md)).
Waiting in line would drain the upload window once per index block. The
manifest's steps are queued instead, up to 32,768, while the data runs ahead. A pack must then end
after 16,384 steps: a small file followed by 40 GB would otherwise fill the queue behind its own
unfinished pack, and deadlock.

## Packing

The first version closed a pack when the next tail did not fit. I expected a few percent of waste.
On a card of 5,000 files of up to 800 KB (952.3 MiB):

| Packing | Chunks | Over the minimum |
|---|---|---|
| Whole tails, next fit | 1,285 | 35% |
| **Tails split across packs, with anchors** | **972** | **2%** |

Best fit over several open packs was not built: it scatters neighbouring files over packs, which a
reader then has to keep or fetch twice.

Splitting alone has a cost. One added byte shifts every later pack, so a retry after
`source_changed` would pay for all remaining small files again. Anchors, chosen by a hash of name and
size about every 32 MiB of tails, restart the packing at points that do not depend on what precedes.
Their half-empty packs are most of the remaining 2%.

## Hostile manifests

A depth limit does not stop a tree whose 40 levels each refer twice to the same block. Every span
declares the bytes and entries below it, and every block is checked against its span. An honest
bomb is refused at the root by its totals, and a lying one at its first block.
