# A starved `mass-join` failed two checks of P1

**Found by:** a run whose cores were 2 to 5% idle because of other runs. 215 of 243 nodes joined late.

| Check | Violations | Cause |
|---|---|---|
| `P1.handoff` | 10 chunks on no reachable node | Their holders ran and had them, but left the inventories unanswered, and the checker counts no stale inventory. Without that limit on its age, the same record has no violation |
| `P1.group` | 2 of 604 chunks, with signers of rank 5 and 6 | The checker counts a node as a member 120 s after its start, even if it is still syncing. The five nearer nodes of each chunk had had no active position 15 s before it was saved, which is the time that an activation may take to spread |

Both follow from the late joins, which remain a known issue. The checker is unchanged, and the scenario was not repeated on free cores.
