# Transport limits: refusing floods without refusing slow honest peers

## Problem

Keys are free, links are as slow as 5 Mbit/s and shared by many transfers, and a node has 64 MiB. A
refusal must look different from a failure, or routing evicts healthy nodes under load. The options
below were compared by reasoning and tests; only the last section is a measurement.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Minimum rate | per request: payloads on one connection go one after another, so a queued one makes no progress | per connection, while a request has bytes outstanding; the local upload limit never counts against the peer |
| Connection limit | closing the new connection, which the caller reads as a dead node | finish the handshake and answer `busy`; admit it when another is idle |
| One host with many keys | a limit per IP address, which breaks test networks and shared NATs | only at the limit, a subnet with over a quarter gives way to another subnet |
| Handshake limit | always evicting the oldest: in a burst of dials each is evicted before it finishes | leave new ones in the kernel's backlog; evict only after 2 s |
| Heartbeats under a flood | a share reserved for the control priority, which any peer can claim | two small control requests per key, beyond the totals |
| A silent pooled connection | closing it at the first timeout, which fails other calls that may be slow but healthy | it takes no new calls, and closes after its last one |
| Dial rate of a client | a sliding window of 4,000 per 120 s, which stalls for the rest of the window after a burst | a bucket of 1,000 plus 25 per second, which meets the same bound |

## A timeout on a slow peer

At first, a connection that was silent during a timeout took no new calls. On an overloaded peer that
turned each late answer into another handshake, at about four times the cost of the request.

| Option | Verdict |
|---|---|
| Keep every connection until the kernel's 30 s | Rejected: after a NAT router forgets a mapping, every call would time out for that long. |
| Retire it if the send queue is not empty | Rejected: another call's bytes may be in flight. |
| Compare the age of the last acknowledgement with the call's | Rejected: on a short path both are equal within a clock tick. |
| **Keep it if the peer acknowledged a byte written since the call began** | Chosen. It costs one `ioctl` per timeout. |

A proxy or a stopped process acknowledges too, so 30 s without any answer still retires the connection.
Tests cover each case; the gain was not measured apart from routing's changes.

## Timers after a pause

With one timer queue, polling the sockets before a timeout is not enough. The response wakes its
caller through a timer without delay, and that timer sorts after the timeout, which expired earlier.
`AsioLoop` therefore keeps such timers in a queue of their own that runs first. It polls for up to half
of the timer's lateness, so that a saturated process still fires its timers.

## Result

620 connections under 99 keys, each with unread chunk responses, three unfinished bodies and an
unfinished TLS record, took a real node to a peak of 46.7 MiB (one run), and it answered another peer.
