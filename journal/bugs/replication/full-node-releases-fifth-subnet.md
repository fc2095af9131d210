# A node at 90% released all positions with only four other subnets

**Found by:** an independent tester (a model), core.

**Symptom:** In five subnets, one of them with three nodes, a nearly full node released its 16 bands and deleted nothing. Every group had four members from then on.

**Cause:** `have_neighbors_spare_space` counted nodes, but a deletion needs proofs from five other failure domains.

**Fix:** It asks the ranking function for a whole group among the other nodes, which also omits syncing ones, and it skips suspended ones.

**Cost:** None. A node that has released its bands before the fifth other domain disappears still retakes them only below 90%.

**Tests:** `BandReleaseInSmallNetwork.NeedsAGroupOfOtherFailureDomains`.
