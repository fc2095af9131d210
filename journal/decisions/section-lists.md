# Section lists instead of lookups

## Problem

At 30,000 nodes, each chunk of a gigabit transfer cost two lookup answers in both directions: 15,142 for 7,787 chunks. The client already could replace lookups by a section's list,
so the first guess was that churn kept invalidating the lists.

That was wrong: the client never asked for one. It did so only after its cache had predicted 60% of the recent lookups. A ranking of seven nodes is right that often only if the cache has 93% of all nodes,
and at eight records a lookup that takes about 10,000 lookups. On a test network of 150 nodes it takes 50, which is why no test showed it.

## Options

The costs are calculated for sections of 470 nodes. Only the chosen option was built.

| Load a section's list | Lookups of an 8 GB transfer in 64 sections | Cost |
|---|---|---|
| Once the cache is reliable, as before | all 7,800 | |
| For all sections at the start | none | about 10 MB and 60,000 signature checks, also for a read of one clip's header |
| When the producer announces a large transfer | those of the first seconds | each reader and writer needs the announcement, and streams have no size |
| **After 8 chunks of that section within 150 s** | 512, and those that start while a list is in transit | a transfer below about 30 Mbit/s keeps its lookups, which are cheaper there |

A list costs as many bytes as 4 lookups if the cache has its records, and as 30 if it has none.

## Staleness

A storm changes about 1% of a section's nodes in two minutes, so 6% of a list's groups are then wrong. Renewing lists more often would cost requests while nothing changes.
Instead the lookup that follows a wrong guess corrects the list, so each changed node costs the lookups of the chunks that meet it first. Eight corrections renew the list.
A correction comes from two responders, as the list does, so it gives colluders nothing new.

## Result

Simulated on 80 nodes in four sections (`SectionListsTest`): after the first 80 chunks, 200 further ones cost no lookup answer in either direction, and eight list requests in all.
After a tenth of the nodes had died, the second hundred chunks cost fewer than ten. It has not run at 30,000 nodes.

The records of a cold list are verified on the main loop, which is an estimated 3 s of it for 64 sections. The quotes of the same nodes needed those checks before.
