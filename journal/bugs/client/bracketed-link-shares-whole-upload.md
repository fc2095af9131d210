# `share '<LINK>/PATH'` printed the link of the whole upload

**Found by** an independent tester (a model), client.

**Symptom.** The path was dropped without a message, in every command that takes a link. So was all after a
`?` or `#` in a URL.

**Cause.** The parser discarded text that it took for the end of a link.

**Fix.** It discards only punctuation after the bracket, and the gateway's own queries. A path after the
bracket is kept. Any other text is an error.

**Cost.** A URL with a path and a foreign query or a fragment is refused.

**Tests.** `tests/faults/client/test_bracketed_link_keeps_its_path.py`;
`PastedText.RefusesTextThatMayBePartOfThePath`.
