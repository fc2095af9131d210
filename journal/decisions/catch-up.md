# Restarts and failures that must copy nothing

## Problem

Most absences end with the disk intact, so each transfer that they cause is waste. The tests count
received payloads in the transport and expect exact numbers. All figures are simulated.

## Steps

| Test | Expected | First version | Cause and fix |
|---|---|---|---|
| One of 20 nodes fails | 0 transfers until the standby refill | 24 | The periodic comparison with the dead node failed and marked a cell. After the eviction that cell merged with new standby addresses, which inherited its urgency. Now the delay wins in a standby cell. |
| A node returns after 90 s | 37, the chunks that it missed | 73 | The same fix made it exact. |
| All 30 nodes restart within 9 s | 0 | 5 | See below. |

When all nodes restart, none is active, so by the active ranking each one holds everything. A node
therefore persists its co-holders, and ranks those that are syncing as if active for 45 s. It also
waits while absent ones keep appearing.

My first explanation of the remaining 5 transfers was that a node can bound another's cells without
sharing one, so it is in no saved list. A trace showed such a node (29 peers, 28 co-holders), and
now all syncing peers keep their rank when over a quarter of the co-holders are returning. The next
run, on newer routing, had 16 transfers. The larger cause was elsewhere: presence was read from the
live table, while the map waited for the table's delayed notification. For 100 ms a node saw nobody
absent and repaired with a map that lacked three peers. Any change of presence now recomputes the
map: 0 transfers.

## Uploads that miss a holder

Comparing with every co-holder each minute would find them, at about 170 requests a minute for ever.
Instead each holder offers a fresh chunk to the next two holders in rank order, and the periodic
comparison asks one co-holder per 10 s. From a single copy, 100 chunks reached all 7 holders within
60 s with exactly 600 transfers. Offering to all six others would take 42 offers a chunk, not 14.

## Dishonest peers

Equal summaries do not make one peer's list valid for another, because a sum of addresses is easy to
forge. So every differing peer is asked for its own list, about 200 bytes per missing chunk, and is a
source only for what it listed. False counts could keep a bisection going for ever, so each count
must be backed by the next level. A chunk that only one peer lists delays activation by 20 s, and
one that several list by 5 minutes.

## An outage during a catch-up

An active node restarted its catch-up when it lost its view, because that made its bands pending. A joiner's bands were pending already, so nothing
restarted. Offline for 7 minutes, it evicted its sources, which dropped their lists, and on its return it activated with 26 of its 400 chunks. The
first guess was a pause, after which the 5-minute stall timeout would be due, but that case passed. Now each loss of the view restarts the catch-up.
Pauses and outages of 20 s to 15 minutes among 3, 6 and 12 nodes (48 simulated cases) all activate with the whole share.
