# A sibling that a few nodes cannot dial was out of their tables for up to 3 minutes

**Found by** a review of [the detours](few-siblings-cannot-dial.md) (a model).

**Cause.** A detour was permitted only for a candidate whose dials had failed for a minute, so the eviction always came first. Those nodes meanwhile ranked another node in its place.

**Fix.** Without load, a repeated probe of a peer takes the detour unless two reports confirm the failure. A monitor needs a sign of life first, so that a dead node costs it no more dials.
A short fault can now start a detour, so its peer is dialled directly every minute. Before, a detour ended only by chance.

**Cost.** A node whose call to a dead sibling fails asks up to 6 others to dial it for each repeated probe, until the reports arrive.

**Tests.** `OneWayTest.*LeavesNoTable` and `SiblingsWithoutAnOpenConnection*`. `SectionTest.NodeThatAloneHasWidened*` had used the bug to hide a peer, and now blocks the detour too.
