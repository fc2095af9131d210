# Journal

Why the design is as it is: each problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time.
[The docs](../docs/README.md) describe the present.

## Bugs

One file for each bug, named for its symptom.

- [bank-import](bugs/bank-import/)
- [catalog](bugs/catalog/)
- [client](bugs/client/)
- [erase-verdict](bugs/erase-verdict/)
- [gateway](bugs/gateway/)
- [ledger](bugs/ledger/)
- [membership](bugs/membership/)
- [node](bugs/node/)
- [pages](bugs/pages/)
- [queue](bugs/queue/)
- [replication](bugs/replication/)
- [storage](bugs/storage/)
- [teams](bugs/teams/)
- [testing](bugs/testing/)
- [transport](bugs/transport/)

## Decisions

- [The duration of CI](decisions/ci-duration.md)
- [A client's connections and dials](decisions/client-connections.md)
- [The client's threads, and what limits loopback](decisions/client-threads-and-wake-ups.md)
- [Dated facts and fresh checks instead of stored verdicts](decisions/dated-facts.md)
- [One writer per term, standbys, and a set that changes by itself](decisions/ledger-one-writer.md)
- [One controller for each direction](decisions/link-controller.md)
- [Ids for projects and operations](decisions/project-and-operation-ids.md)
- [Deadlines for reads](decisions/read-deadlines.md)
- [Section lists instead of lookups](decisions/section-lists.md)
- [Payments at the peak hour: share every step](decisions/shared-payment-transactions.md)
- [Time dilation in the test bed](decisions/time-dilation.md)
- [Connections by section, and the tail of a fast upload](decisions/upload-by-section.md)
- [Forwarding at the uplink's rate](decisions/work-stealing-forwarding.md)
- [Faulty access networks](decisions/access-networks.md)
- [CSV exports: a confirmed profile instead of word lists](decisions/bank-csv-profiles.md)
- [Which libraries read bank statements](decisions/bank-statement-libraries.md)
- [How an import recognizes a transfer](decisions/bank-transfer-identity.md)
- [The catalog](decisions/catalog.md)
- [Restarts and failures that must copy nothing](decisions/catch-up.md)
- [The checker](decisions/checker.md)
- [Segment files or a file per chunk](decisions/chunk-store.md)
- [The client as a library](decisions/client-library.md)
- [The client's heap](decisions/client-memory.md)
- [The client on Windows and macOS](decisions/client-port.md)
- [The data path's CPU time](decisions/data-path-cpu.md)
- [Every holder's uplink forwards](decisions/delegated-forwarding.md)
- [Transient faults of a disk](decisions/disk-outages.md)
- [The editor's cache, pins, and projects by name](decisions/editor-cache.md)
- [Mutable keys on immutable, paid chunks](decisions/edits-and-s3.md)
- [What SAFE TO ERASE may say](decisions/erase-verdict.md)
- [A failure detector that busy nodes can run](decisions/failure-detector.md)
- [The first byte of a range](decisions/first-byte.md)
- [Fencing the replicas that a force has dropped](decisions/forced-set-fence.md)
- [From the client to seven copies](decisions/forwarding.md)
- [How co-holders describe what they share](decisions/holder-cells.md)
- [Hole punching, and why it does not fix the large read](decisions/hole-punching.md)
- [The size of the home](decisions/home-size.md)
- [One HTTP server, and one judgement of health](decisions/http-server.md)
- [A start that reads no rows, and a rebuild that reads no headers](decisions/index-summaries.md)
- [Keep the connections between siblings](decisions/kept-connections.md)
- [Cheaper joins and idle nodes](decisions/membership-cost.md)
- [The reads and the concurrency of `leave`](decisions/leave-proofs.md)
- [Keeping the treasurer's changes on the nodes](decisions/ledger-change-log.md)
- [How the ledger notices that its books have gone back in time](decisions/ledger-checkpoints.md)
- [No proof for a row that a failover can lose](decisions/ledger-failover.md)
- [The protocol of the ledger's log](decisions/ledger-log-protocol.md)
- [Restoring a backup that has forgotten payments](decisions/ledger-restore.md)
- [One accounting for two databases](decisions/ledger-transactions.md)
- [Uploading from a copy, with a verdict about the card](decisions/local-copies.md)
- [What the ledger logs: rows, not requests](decisions/logged-transactions.md)
- [Connections that lose their path](decisions/lost-paths.md)
- [The manifest and the packing of small files](decisions/manifest.md)
- [Uploads during a mass join](decisions/mass-join.md)
- [What a read says about a chunk that nobody supplies](decisions/missing-chunks.md)
- [Monitors in place of heartbeats](decisions/monitors.md)
- [Multiplexing: nghttp2 or own frames](decisions/multiplexing.md)
- [Network files that disagree](decisions/network-parameters.md)
- [Night members](decisions/night-members.md)
- [The order of repair when nodes are off at night](decisions/nights.md)
- [Never a new identity by accident](decisions/node-identity.md)
- [One state machine decides whether a node is in the majority](decisions/one-owner-for-attestation.md)
- [Making overload lower the load](decisions/overload.md)
- [Parity and mirrored manifests](decisions/parity.md)
- [One payment for all variants of a content](decisions/payment-tags.md)
- [Siblings that await their dial keep their ranks](decisions/pending-siblings.md)
- [The seed fixes the node ids](decisions/planned-identities.md)
- [Portable programs](decisions/portable-programs.md)
- [The price of a group with missing quotes](decisions/price-agreement.md)
- [QUIC with BBR: built, measured and removed](decisions/quic.md)
- [256 bands, and how a running network switches its ranking](decisions/ranking-switch.md)
- [Read-ahead across files](decisions/read-ahead.md)
- [Reaching nodes behind NAT](decisions/relayed-nodes.md)
- [Naming a file on a share without hard links](decisions/rename-on-shares-without-hard-links.md)
- [Forecasting a storm's repair in `status`](decisions/repair-forecast.md)
- [Repair on slow links: why real nodes lagged the simulator](decisions/repair-on-slow-links.md)
- [Repair near the bandwidth bound](decisions/repair-scheduling.md)
- [Writing a fetched tree](decisions/restore.md)
- [Resuming an upload without reading its saved part first](decisions/resuming-without-rereading.md)
- [Administrative roles, the audit log and alerts](decisions/roles-and-alerts.md)
- [Finding dead peers cheaply](decisions/routing-liveness.md)
- [When a lookup may stop](decisions/routing-lookup.md)
- [A self-check for networks of 3 and of 30,000 nodes](decisions/routing-self-check.md)
- [One protocol implementation for processes and the simulator](decisions/runtime.md)
- [One round for all obstacles](decisions/self-check-rounds.md)
- [When a promise applies in the simulator](decisions/simulator-checks.md)
- [Running 30,000 simulated nodes on several threads, deterministically](decisions/simulator-scheduler.md)
- [A proof of possession hashes a copy once](decisions/single-hash-proofs.md)
- [Slot summaries that follow the change](decisions/slot-patches.md)
- [Slots and lists in place of cells](decisions/slots.md)
- [A client among slow nodes](decisions/slow-nodes.md)
- [Socket I/O: batches, the unsent limit and congestion control](decisions/socket-io.md)
- [A stopped client, and a client that seems stopped](decisions/stalled-client.md)
- [Telling a starved node from a firewalled or dead one](decisions/starved-nodes.md)
- [The dials of a storm](decisions/storm-dials.md)
- [What a storm costs replication](decisions/storm-repair.md)
- [Suspending nodes that do not store, and measuring health](decisions/suspensions.md)
- [Files that an operating system writes to a card](decisions/system-metadata.md)
- [Teams](decisions/teams.md)
- [The test bed](decisions/testbed.md)
- [Passed, failed and not checked](decisions/three-way-erase-check.md)
- [A monthly traffic limit, and the uplink](decisions/traffic-limit.md)
- [Filling the client's link](decisions/transfer-window.md)
- [Transport limits: refusing floods without refusing slow honest peers](decisions/transport-limits.md)
- [Reading the card, not a cache](decisions/uncached-reads.md)
- [Writes that never end](decisions/unfinished-writes.md)
- [Adding a growing directory's new files in place](decisions/updates-in-place.md)
- [Healthy peers evicted under overload](decisions/uplink-overflow.md)
- [Coordinators when a third of the nodes are relayed](decisions/upload-coordinators.md)
- [Scheduling uploads by credit](decisions/upload-credit.md)
- [The tail of an upload, failing groups and slow connections](decisions/upload-tail-and-churn.md)
- [The client's limits on short and mixed paths](decisions/client-limits-on-short-and-mixed-paths.md)
- [The upload queue, the daemon and its pages](decisions/upload-queue.md)
- [The start and the end of a gigabit upload](decisions/upload-start-and-end.md)
- [Filling the link under loss-based TCP, and the upload's tail](decisions/upload-tail.md)
- [Warnings and defaults](decisions/warnings-and-defaults.md)
- [Three cases in which no program can tell right from wrong](decisions/what-the-client-cannot-observe.md)
- [One journal entry for many payment batches](decisions/shared-journal-entries.md)
- [Repair at year five](decisions/year-five-repair.md)
- [Repair at year one: against 0.1.0, and against P3](decisions/year-one-repair.md)

## Measurements and reviews

- [`gigabit-1000` after the redesign of the data path](measurements/gigabit-1000-after-redesign.md)
- [Review of the client's connections](measurements/review-transport.md)
- [Review of project ids, operation ids and undo](measurements/review-project-ids.md)
- [Independent test of the shared payment transactions](measurements/review-shared-payments.md)
- [Review of dated facts and fresh checks](measurements/review-verdicts.md)
- [Review of the read path](measurements/review-reads.md)
- [Tests that changed for release 0.5.0](measurements/changed-tests-0.5.0/)
- [Review of the ledger's one writer and its standbys](measurements/review-one-writer.md)
- [Scenarios on the fixes after 0.4.0](measurements/scenarios-after-0.4.0.md)
- [Bank import: real files, variants and cost](measurements/bank-import.md)
- [The baseline](measurements/baseline.md)
- [Leads that nobody has tried](measurements/untried-leads.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [The main job at full size, on volunteers' links](measurements/scale-home-links.md)
- [The leads of the membership tester](measurements/membership-leads.md)
- [The fault tests and the broken builds after the redesigns](measurements/fault-tests-0.4.0.md)
- [The client with a million files, and a home of many TB](measurements/client-at-year-five.md)
- [Review of the design before release 0.2.0](measurements/design-review.md)
- [First use from the packages](measurements/first-use.md)
- [Fuzzing](measurements/fuzzing.md)
- [The cost of a join](measurements/join-cost.md)
- [The ledger at ten billion payments](measurements/ledger-at-year-five.md)
- [The ledger's throughput with its log](measurements/ledger-throughput.md)
- [What the code assumes of its libraries](measurements/library-assumptions.md)
- [The nodes' CPU time per saved chunk](measurements/node-cpu.md)
- [The node process's memory and threads](measurements/node-footprint.md)
- [The promise check before the release](measurements/promise-check.md)
- [Tests that reviews had found weaker](measurements/restored-tests.md)
- [Figures of release 0.1.0](measurements/results-0.1.0.md)
- [The figures of releases 0.2.0 and 0.3.0](measurements/results-0.3.0.md)
- [Review of the bank import, the node's store and the test gates](measurements/review-bank-import-and-store.md)
- [An independent review of the client's verdict, resumption and `get`](measurements/review-client.md)
- [Review of the last changes before release 0.4.0](measurements/review-last-changes.md)
- [Review of the ledger's fence and scans, and of the upgrade](measurements/review-ledger-and-upgrade.md)
- [Independent test of the ledger's log](measurements/review-ledger-log.md)
- [Review of membership, attestation and the store on real programs](measurements/review-membership-and-many-hosts.md)
- [Review of the changed membership and attestation tests](measurements/review-membership-tests.md)
- [Review of local copies, updates, the queue and its pages](measurements/review-offload-and-queue.md)
- [Review of teams, edits, the S3 endpoint, administrative roles and pins](measurements/review-teams-edits-and-s3.md)
- [Recorded histories of 0.4.0, and a review of uploads, detours and the census](measurements/review-recorded-histories.md)
- [Review of TLS records, shared journal entries and `restore --move`](measurements/review-records-entries-and-restore.md)
- [Review of copied cards, write-offs, archived receipts, night members and hole punching](measurements/review-write-offs-and-punching.md)
- [Existing tests that changed with the fixes after 0.4.0](measurements/review-tests-after-0.4.0.md)
- [Review of the upload path and the forwarding of 0.5.0](measurements/review-upload-path.md)
- [Leads on the ledger that needed no fix](measurements/leads-on-the-ledger.md)
- [Leads on teams and servers that needed no fix](measurements/leads-on-teams-and-servers.md)
- [Release 0.1.0 on thousands of real nodes](measurements/scale-0.1.0.md)
- [Release 0.2.0 on real machines](measurements/scale-0.2.0.md)
- [The fault scenarios of release 0.4.0](measurements/scenarios-0.4.0.md)
- [Rehearsals for 30,000 nodes, release 0.4.0](measurements/scale-0.4.0.md)
- [The link scenarios on 0.4.0](measurements/links-0.4.0.md)
- [Climbing to 30,000 real nodes](measurements/scale.md)
- [Speed on one machine](measurements/speed-local.md)
- [Speed on real links](measurements/speed-wan.md)
- [Fault tests that were loosened](measurements/test-changes.md)
- [Runs of `saturated-cores` and `absent-holders`](measurements/wrong-signers.md)
