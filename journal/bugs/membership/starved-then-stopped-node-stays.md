# A node that hung after announcing overload stayed in all tables for 212 s

**Found by:** an independent tester (a model), history.

**Symptom:** It was in 9 of 9 tables 65 s after SIGSTOP.

**Cause:** Its last announcement excused 3 minutes of complete silence. It also made every sibling wait for a second
probe.

**Fix:** A peer's own announcement spares it hedges, and any message still excuses a stall, but silence is reported
after two probes. The second probe of a confirmed failure needs three overloaded peers, or the own overload.

**Failed attempt:** That alone evicted a node that runs for one second in 20, because monitors without an open connection
never heard it. An overloaded node now pings its monitors.

**Second fix:** The announcements of most peers still kept a stopped node for 4 minutes, and those of three for 72 s. Both now
count only if this node is delayed, or has measured a late answer within a minute (`OverloadTest.OverloadOfMostPeersDelaysNoEviction`).

**Limit:** While most peers are overloaded and answers are late, a stopped node stays for up to 4 minutes: there it looks like a live one,
and evicting those [collapsed the section](../../decisions/overload.md). A [later fix](late-answers-keep-stopped-node.md) narrowed that.

**Cost:** An overloaded node that is completely silent for about 40 s is evicted, and catches up afterwards.

**Tests:** `tests/faults/membership/test_starved_then_stopped_node_is_evicted.py`,
`OverloadTest.StoppedPeerThatAnnouncedItsOverloadIsOutWithinOneMinute`.
