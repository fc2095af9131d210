# Connections that lose their path

## Problem

When a laptop changes its network, or a NAT forgets its entries, the open connections stay silent without an error. Each call waited for its
timeout, blamed its node, and continued on the next dead connection.

## Options

| Option | Verdict |
|---|---|
| Watch the operating system's addresses | Three implementations, and it sees nothing of a NAT |
| TCP keepalives | They keep a NAT's entry, but not across its restart or the laptop's sleep, and find a loss only after their interval |
| `TCP_USER_TIMEOUT` of a second | A wireless gap of 2 s would discard all transfers, and a connection that only receives has nothing to time out |
| Close all connections when the whole transport is silent | Hedges open new connections that work, and a NAT forgets only the older entries |
| **Close a connection that gets no acknowledgement while a new dial succeeds** | Chosen. The kernel acknowledges whatever the load of the peer's process. A closed window is exempt |

With only that, `get` still lost 12 to 27 s, which I had not expected. The log showed "the payload pool is full": the nodes never saw the close, and kept a chunk in memory for
each dead transfer until their check of the minimum rate, 15 to 30 s later. The client's share of each pool was thus taken by itself.
A node could apply the same rule to its inbound connections, but each new flow would then judge its siblings, wrongly so on a congested link. Instead the client names each lost connection.

## Results

`tests/faults/client/test_transfers_survive_path_changes.py`: five nodes, no delay, 48 MiB at 8 MiB/s, one run each on a loaded machine. Seconds lost by `put`; `get`, beyond the time offline.

| Change | Before | The monitor | And the report to the node |
|---|---|---|---|
| A new address | 31.5; 27.9 | 5.0; 14.4 | 1.8; 1.4 |
| The same after 4 s offline | 27.8; 23.7 | 4.4; 13.5 | 1.4; 0.4 |
| After 25 s offline | 6.6; 6.1 | 2.7; 2.9 | |
| The NAT drops the old connections' packets | 31.8; 28.2 | 4.8; 11.7 | 1.9; 1.1 |
| It resets them | 1.5; 9.5 | 1.6; 26.6 | 1.2; 0.1 |
| A gateway's read after the NAT has dropped its idle connections | 23.3 | 1.7 | 1.8 |

Nodes of release 0.3.0 give the middle column in so small a network. A real path adds about ten round trips for the stall, the probe, the handshake and slow start.
The probes, at most one per 0.6 s and thread, bypass the dial budget.
