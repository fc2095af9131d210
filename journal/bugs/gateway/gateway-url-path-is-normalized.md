# The path after a gateway URL was rewritten

**Found by** an independent tester (a model), client.

**Symptom.** `cat` of a URL with an en dash in its path printed a sibling with a hyphen.

**Cause.** The cleaning of pasted text was applied to the whole URL.

**Fix.** Only the link is cleaned. The path loses nothing but white space and invisible characters at the end
of the URL.

**Cost.** An invisible character that a mail program inserts into the path gives `not_found`.

**Tests.** `tests/faults/client/test_gateway_url_path_is_literal.py`;
`PastedText.KeepsEveryCharacterOfThePath`.
