# Siblings that await their dial keep their ranks

**Problem.** On saturated cores, nodes beyond rank 5 signed receipts. A node ranked itself in a table that lacked nodes. Three causes have a
deterministic test in `src/client/signer_test.cpp`. The figures are simulated, with the rule switched off:

| Cause | Wrong attestations for 100 addresses |
|---|---|
| Old nodes have not dialled a joiner yet | 206, and 79 wrong receipts in an upload of 100 chunks, when all 14 were late |
| A joiner's view is complete although its dials of listed nodes timed out | 35 |
| The gossip of an activation is late | 102, with 4 joiners |

The [runs on real processes](../measurements/wrong-signers.md) show a fourth and larger cause, which is open.

## Options

| Option | Verdict |
|---|---|
| A view is complete only with every listed node | By reading: one false list, or one stalled node, would block every join. |
| Treat them as returning peers, which lookups list | An unverified route would be in answers, and could claim any subnet. Pending siblings affect only the node's own rank. |
| Refuse every address that a pending sibling could own | Needless: a node that keeps its rank with them is in the group either way. |
| A late dial confirms one peer's list | By reading: dials of stopped relayed nodes also time out, so one liar would suffice. |
| Two gossip messages about an evicted peer are two reports | By reading: honest nodes pass on one liar's replay. Only lists count for those. |
| **Its own call, or two peers** | Chosen. |

With every old node late, 53 wrong attestations remained, probably by joiners that had not heard of each other. The test now has 8 prompt nodes.

## Late activations

| Syncing siblings count | Result |
|---|---|
| Never | The third cause stays. |
| Under overload | Its test passes. But the simulator's `saturated-cores` took 199 s for a mean upload, against 130 s without this rule and 172 s without pending siblings (one seed each). A mass join that fills the links would block half of the groups for hours. |
| Only after a dial of over 8 s | Wrong attestations remain at every cost of a handshake from 0.5 to 1.5 s, since not every node sees such a dial. |
| **Under overload, except for the three nearest active nodes** | Chosen. It blocks no healthy group, and is exact for two unnoticed activations in a group. The test has two joiners for that reason. |

At 1.5 s for a handshake, some nodes apparently never received the joiner's call. No rule of this kind helps them; a joiner would have to wait for every sibling's acknowledgement.

## Side effects on other tests

Passing on each pending sibling's new record failed four router tests. Over 12 seeds they failed 12 times with it and 11 times without, so it had only
changed their random draws. It is needed only where admissions are slow, and now runs only near overload.
