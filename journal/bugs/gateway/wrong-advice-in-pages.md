# The gateway's pages gave wrong advice, or none

| Symptom | Cause | Fix |
|---|---|---|
| With the nodes down, a playing clip said only "reload" | `MEDIA_ERR_NETWORK` had a text of its own, without a diagnosis | It gets the outage's advice, unless a request for the script shows that the gateway itself is gone |
| An empty or truncated clip was blamed on the browser | A media element reports all three as an unsupported format | The page has the size, and the script reads the top-level boxes of an MP4 or QuickTime file. Other formats get a text that names both causes |
| A silence of 42 s before "unavailable" | The element's request waited for `--retry-for`, and then the script's probe waited again | The probe starts after 3 s beside the element's request and shares its load. A notice appears then |
| A WebDAV error was 3 KB of HTML | Every error was a page | Only a request that accepts HTML gets one |

The wrong guess for the 42 s was that the deadlines of the fetch and of the rebuild add up. With `--retry-for 10`, one request for a file or a ZIP archive ended after 10.2 to 10.4 s.

A navigation has no script to show a notice. Sending the header early would lose the status code. So after 4 s it gets a 503 page whose `Refresh` repeats the request with a query, and the browser
displays that page while the second request waits.

**Tests.** `tests/system/test_gateway_advice.py`.
