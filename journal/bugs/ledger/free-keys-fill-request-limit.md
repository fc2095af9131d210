# Four free keys filled the request limit of a node

**Found by:** a review of the project's records (a model).

**Symptom:** The node then answered nothing but control requests.

**Cause:** The only share was per key, and keys are free.

**Fix:** Past the limits, a subnet that uses under a 16th of them draws on a reserve of half as much again.
Past that too, each subnet has four small requests.

**Cost:** Up to 12 MiB of bodies instead of 8, and 8 KiB per connected subnet. Many subnets, slow readers and
32 colluding nodes can still delay transfers, as the threat model says.

**Tests:** `ListenerTest.ServesAnotherSubnetWhileManyKeysFillTheRequestLimit`.

The test fails without the reserve and the four small requests.
