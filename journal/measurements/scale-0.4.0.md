# Rehearsals for 30,000 nodes, release 0.4.0

## The question for many machines

On 32 shared cores, `saturated-cores` showed that joins are still slow when the cores are busy. In `full-scale`, 39 nodes share one core, of which a tunnel takes half.
Nodes now keep a connection to every sibling, punch holes and rank 4,096 slots instead of 1,024. **Does such a host still carry its nodes through the start,
and through the moment at which a whole host goes silent with all its kept connections open?** One machine cannot say: it has no tunnel, its namespaces refuse CUBIC, and the 97 GB of stores of
`two-sections` do not fit beside its 940 nodes. The smallest run that has full-sized sections and a silent host is `two-sections`, on 26 hosts for 20 minutes.
