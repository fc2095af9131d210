# The gateway's pages misreported outages and pasted text

**Found by** an independent tester (a model), browser.

**Symptom.** With all nodes stopped, a listing showed 756 of 6,000 rows and no message, a player said that the
browser cannot play the clip, and a ZIP download failed only after minutes. A sound-only `.mp4` was called
unplayable. A pasted path with a final space, an address without `http://`, and links of a later version or
another network got a 404 or advice that could not help.

**Cause.** Listings and archives sent their header before the reads that could fail. A media element reports a
503 as an unsupported format, and an undecodable picture as none. Advice depended on the status alone.

**Fix.** A listing reads its first 50,000 entries before the header, and after a later failure says that it is
incomplete. An archive withholds its first 256 KiB. The player asks the gateway for the clip's ends, reloads
once, and looks for a video track in the MP4 boxes. The form drops final white space unless a name has it.
Advice depends on the error code. A link does not name its network, so the 503 page can only mention that
possibility.

**Cost.** A listing parses its blocks twice.

**Tests.** `tests/system/test_gateway_advice.py`.

**Mutation check:** Seen to fail without the fix: `test_link_of_a_later_version*`. The other tests have no result.
