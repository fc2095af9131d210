# One HTTP server, and one judgement of health

## Problem

The dashboard used cpp-httplib 0.11, which bounds each header line but not their number: 40 MB of headers
grew a node to 270 MB. It checked no `Host`. The gateway had both guards, but used the node protocol's
sockets, whose `TCP_USER_TIMEOUT` reset a player after a pause of 30 s, and whose accept loop dropped a
client that had closed its sending side.

## Decision

Both now use `src/http`: Beast's parser on the event loop, over Asio sockets with default options. Adding
a flag to the protocol's sockets would have been less code, but would have left raw `poll`, `recv` and
`send` in a module that must build for Windows. The dashboard's pages were already produced on the node's
loop, so its four threads had isolated only the socket calls.

A pause may now last 12 hours, so a timeout no longer protects the 128 slots. Instead, a new connection
replaces the one that has waited longest for its peer. Before, three idle connections occupied all
workers of the dashboard.

## Health

`doctor`, `status`, the dashboard and the suggested alert each judged a node by their own rule, and all
trusted `state`, which stays `active` when every peer is gone. One function now produces the checks;
`/status` carries them, and `/metrics` counts them.

The earnings cache returned its previous answer while it asked for a new one, so a weekly `status` showed
last week's figure. It now returns nothing older than the caller's `max_age`. One age for all callers
does not work: a second suits `status`, but 30,000 nodes that are scraped every 15 s would open 2,000
connections a second to the ledger. Metrics keep 15 minutes, which is 33 a second.
