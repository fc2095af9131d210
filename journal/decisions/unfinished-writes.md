# Writes that never end

## Problem

Keys are free, and any holder gives out a chunk's proof. One host with 300 keys sent the first block of a chunk under 300 nonces,
and repeated it every second. That filled a node's 256 assemblies and its write pool. It also made that address count as arriving,
so that repair and handoff waited. The four cases of `UnfinishedRangeTest` show it.

## Options

| Option | Verdict |
|---|---|
| A limit per key, or per address | Keys are free, and addresses cheap. |
| A deadline or a higher minimum rate | It cancels honest clients at 0.5 Mbit/s, whom an attacker can imitate. |
| Charging only the blocks that have arrived | The attacker sends 15 of 16. |
| **Separate classes, fair queueing by subnet, and a limit on the share of slow payloads** | Kept. The others were not built. |

- Writes whose pace a client sets have their own class, also when a coordinator passes their blocks on. So they never take the guaranteed memory of forwards or repair.
- The subnet that holds least is admitted first.
- Payloads older than 10 s keep at most half of a class while another key waits. One slow payload is never cancelled.
- An assembly without a request or a share of the pool ends, so their number needs no limit of its own.
- Repair waits only for a peer's transfer. The holders of a handoff are no peers, and would all send the chunk. So a stranger's
  push counts for a minute, until one such push is abandoned.

## What remains

An attacker with many subnets gets their share of a coordinator, and delays each honest chunk there by up to 10 s.
Four keys can still fill the transport's 2,048 inbound requests, after which only control requests are served.
