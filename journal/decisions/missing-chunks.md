# What a read says about a chunk that nobody supplies

## Problem

A read returned `not_found` if a majority of the chunk's group denied it. When all seven holders are
switched off, the next nodes become the group, compare their empty cells, and agree. The first fix
made a node withhold its denial for 5 minutes in a cell that it took over. That only moved the wrong
answer: in the test bed's `mass-failure`, and in a simulated outage of 20 minutes, a reader was told
with exit status 1 that saved footage did not exist. A user who believes that stops looking.

## Options

| Option | Why not |
|---|---|
| A longer or persistent log of takeovers | The next joiner has no such log, and in a network with churn every cell soon has an entry. |
| Groups keep the addresses of lost chunks | The case is that all nodes which knew the address are gone. |
| Ask the ledger whether the address is paid | Right while the books are complete, but a restore from a backup forgets payments. It also tells the ledger what an account reads. |
| Never say `not_found` for a chunk (chosen) | |

A client learns an address only from a link or a manifest. A link has a checksum, and `put` prints it
only after every chunk is saved. So each address that is read was saved, and the denial had no true
case left, except a link of another network. That one now costs the retry budget of 20 s and says
`unavailable`. `not_found` remains for a path that a manifest does not have, which is certain.

The change removed the takeover log, the nodes' rule for a denial and the reader's need for a beacon,
so a read now never calls the ledger. Both checkers now refuse `not_found` for any saved chunk.
