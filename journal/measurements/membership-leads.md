# The leads of the membership tester

| Lead | Result |
|---|---|
| `confirm_own_address` can count one node twice | Fixed earlier: `select_sources` lists each node once. By reading |
| Majorities are counted over a shared table | [Fixed](../bugs/membership/sectioned-minority-signs-receipts.md) |
| The ledger dials the relays of its last census | [Fixed](../bugs/membership/ledger-probes-old-relays.md) |
| Capped detours, in two layouts | Reproduced in simulation, and [fixed](../bugs/membership/capped-detours-leave-tables-incomplete.md) |
| The ledger's own "network unreachable" marks nodes as failed | Not tried |
| An IPv6-only client ends with `overloaded` | Not tried. By reading, a section's listing has that code for any cause, and its message names the cause |
| Two running copies of one data directory take turns | Not tried |
| A node that has lost IPv4 still says "active direct" | Not tried. With one peer it is in the minority, and attests nothing |
