# Fuzzing

## Problem

Every parser of outside bytes needs a target, but most of the risk is behind the parsers: in handlers
that act on a well-formed message with absurd values. Signatures and checksums keep a fuzzer out of
that code.

## Choices

- **Seeds are generated**, by the product's encoders or recorded from a simulated network, and an
  ordinary test requires that the product accepts each. It caught a seed with a misspelt parameter
  name at once.
- **Handlers run in a whole simulated network.** In the fuzz build the simulator's signatures do not
  cover the message, so a mutated quote or record still verifies. These two targets reach about 29,000
  edges, ten times more than any other.
- **One network serves many inputs**, at the price of findings that may depend on earlier inputs.
  The first `response` target restarted a node, saved a chunk and ran 30 simulated seconds for every
  input, and managed 2 inputs per second. Choosing the workload by method, 2 positions per node
  instead of 16, and 40 inputs per network instead of 8 gave 14 together. It is still the weakest.

## Results

Ten minutes each under ASan and UBSan, in parallel at low priority, on a shared VM at load averages of
50 to 100. `request` and `response` ran on the code of about commit 1a95a32, the others on b5f4edb.

| Target | Inputs | Edges | Findings |
|---|---|---|---|
| `connection` | 36,866 | 2,573 | none |
| `frame` | 1,225,783 | 225 | none |
| `http_syntax` | 7,836,078 | 302 | none |
| `link` | 8,211,862 | 308 | none |
| `manifest` | 5,796,957 | 794 | none |
| `network_file` | 3,717,158 | 1,703 | none |
| `node_config` | 3,489,412 | 1,854 | none |
| `request` | 268,658 | 28,751 | none |
| `response` | 7,041 | 28,928 | none |
| `statement` | 18,269,641 | 1,043 | none |
| `store_record` | 122,680 | 1,463 | none |
| `text` | 5,819,772 | 1,516 | none |

A wrong guess: that a truncated SHA-256 would keep the fuzzer out of a store record. Within 40 seconds
libFuzzer copied the expected checksum from the intercepted comparison and built an intact record of
format version 29696. The store rightly refused to open; the target had wrongly required that it
always opens.

## Second round

Ten minutes each from an empty corpus at `90014de`, six at a time at low priority. `text` failed on a
bracketed host that began with a newline: without its brackets the text was trimmed, so it did not
survive a round trip. A host may now contain only printable ASCII. `text`, `network_file` and
`node_config` then ran again at `e16c0f7`, from their first corpora, and all twelve results are clean.

| Target | Inputs | Edges |
|---|---|---|
| `connection` | 56,766 | 2,747 |
| `frame` | 1,653,576 | 224 |
| `http_syntax` | 6,333,118 | 335 |
| `link` | 10,377,985 | 308 |
| `manifest` | 7,418,513 | 794 |
| `network_file` | 4,694,378 | 1,741 |
| `node_config` | 4,914,552 | 1,907 |
| `request` | 498,438 | 30,256 |
| `response` | 10,632 | 30,230 |
| `statement` | 26,751,478 | 1,040 |
| `store_record` | 135,383 | 1,564 |
| `text` | 6,880,204 | 1,531 |

## Protocol version 2

Three minutes each from an empty corpus, at most ten at a time, at low priority and load averages of 45 to 90, on the
product code of about `062bf98`. Seven targets are new. The simulated network now has a relayed node and a leaving one, and
ranges are seeded. `proxy` confirmed within a minute what reading had suggested: a proxy's status line reached the terminal
with its control characters. Its row is the run after that fix. Nothing else was found, but `response` ran too few inputs to
show much. The routing snapshot and the replication state have no target.

| Target | Inputs | Edges |
|---|---|---|
| `catalog` | 307,471 | 1,644 |
| `connection` | 18,100 | 3,123 |
| `csv` | 178,224 | 2,414 |
| `frame` | 489,881 | 227 |
| `gateway` | 996,343 | 4,934 |
| `http_syntax` | 399,732 | 443 |
| `link` | 644,068 | 378 |
| `manifest` | 328,624 | 1,269 |
| `mhl` | 388,669 | 972 |
| `network_file` | 1,008,485 | 2,322 |
| `node_config` | 264,305 | 1,849 |
| `pasted_text` | 534,918 | 849 |
| `piece_journal` | 1,072,354 | 314 |
| `proxy` | 6,024,537 | 261 |
| `request` | 27,439 | 43,475 |
| `response` | 946 | 44,121 |
| `statement` | 1,139,023 | 1,234 |
| `store_record` | 6,928 | 1,880 |
| `text` | 363,998 | 1,608 |

## Methods without seeds

Recorded seeds cover only what the workloads send. Listing the accepted ones by method showed ten served methods without
any: `RequestDialBack`, `DialBack`, `ConfirmSubnet`, `ProvePossession`, `ForwardChunk`, `ConfirmChunk`, `PushChunk`,
`RegisterNode`, `PutEntry` and `RotateKey`. Most begin with the lookup of an id or address of 32 bytes, which a mutation rarely
guesses. They now have constructed seeds, and the ordinary test fails if a served method has none. `DialBack` is reached through
`RequestDialBack`. The administrator's methods stay unfuzzed, and so do a program's own snapshots and compressed receipts.

The five targets for wire messages then ran together for three minutes from an empty corpus at `93f761e6`, at low priority and
load averages of 40 to 120. They found nothing, and `response` again ran too few inputs to show much.

| Target | Inputs | Edges |
|---|---|---|
| `connection` | 39,759 | 3,147 |
| `frame` | 958,530 | 227 |
| `request` | 49,093 | 49,159 |
| `response` | 1,481 | 48,811 |
| `statement` | 12,181,088 | 1,525 |

## Release 0.4.0

`request` sent every method below 60 to a node, so those of teams and wallets never reached the ledger, and the rule that each served method has a seed could not notice.
The daemon's API, the queue's records, the S3 handlers and spool, `segment-list` and the administrator's requests had no target.

Ten minutes each, six at a time at low priority, at load averages of 100 to 900. A second run of a target began with the corpus of its first.

| Finding | After | Cause |
|---|---|---|
| `queue_record`: an exception | 2 s | Protocol Buffers accepts any number for an enum, and a job's state indexed an array |
| `queue_record`: an overflow | 65 s | a watch's stored milliseconds were converted to nanoseconds unchecked. Its row below is the run with the fix |
| `port_check`: the shared connection closed | 121 s | the target's own: its connection reached the listener's idle timeout. It had only ever replayed its seed |

Reading the daemon's arguments for their target also showed that each item of a list parsed the whole body again.

| Target | Product code | Inputs | Edges |
|---|---|---|---|
| `admin_request` | `598aa2cf` | 18,301 | 31,280 |
| `cache` | `598aa2cf` | 114,805 | 1,206 |
| `camt` | `598aa2cf` | 2,574,930 | 3,446 |
| `catalog` | `69ae2d18` | 378,485 | 2,749 |
| `connection` | `598aa2cf` | 32,713 | 3,853 |
| `csv` | `598aa2cf` | 46,598 | 6,627 |
| `daemon_api` | `598aa2cf` | 1,358,772 | 5,576 |
| `frame` | `598aa2cf` | 1,024,988 | 227 |
| `gateway` | `598aa2cf` | 802,006 | 6,095 |
| `http_syntax` | `598aa2cf` | 1,616,655 | 634 |
| `ledger_log` | `598aa2cf` | 7,478,182 | 1,760 |
| `manifest` | `598aa2cf` | 3,885,551 | 1,412 |
| `mhl` | `598aa2cf` | 755,171 | 1,508 |
| `mhl_list` | `598aa2cf` | 78,109 | 3,541 |
| `mt940` | `598aa2cf` | 1,763,361 | 3,089 |
| `network_file` | `598aa2cf` | 2,409,308 | 2,389 |
| `node_config` | `598aa2cf` | 3,449,792 | 2,023 |
| `node_report` | `598aa2cf` | 14,585,637 | 195 |
| `ofx` | `598aa2cf` | 1,617,003 | 3,195 |
| `pasted_text` | `598aa2cf` | 1,296,720 | 1,027 |
| `port_check` | `69ae2d18` | 776,993 | 2,588 |
| `pull` | `598aa2cf` | 1,829 | 42,967 |
| `queue_record` | `69ae2d18` | 706,344 | 2,807 |
| `request` | `69ae2d18` | 26,480 | 73,725 |
| `response` | `69ae2d18` | 963 | 69,220 |
| `s3` | `598aa2cf` | 2,284,758 | 1,547 |
| `s3_endpoint` | `598aa2cf` | 16,215 | 71,237 |
| `s3_spool` | `598aa2cf` | 1,363,239 | 990 |
| `segment_list` | `598aa2cf` | 2,734,673 | 261 |
| `segment_table` | `598aa2cf` | 18,194,215 | 241 |
| `slot_snapshot` | `598aa2cf` | 1,089,051 | 3,361 |
| `source_record` | `598aa2cf` | 7,935,793 | 1,801 |
| `statement` | `598aa2cf` | 12,408,910 | 1,663 |
| `team` | `69ae2d18` | 786,714 | 4,074 |
| `timetable` | `598aa2cf` | 2,565,066 | 550 |
| `tls_record` | `598aa2cf` | 5,490,350 | 107 |
| `transaction` | `598aa2cf` | 6,141,605 | 620 |
| `upload_log` | `598aa2cf` | 289,286 | 1,439 |

`response` and `pull` ran too few inputs to show much. `link`, `text`, `proxy`, `store_record` and `piece_journal`, which are older, did not run.
