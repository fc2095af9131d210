# Leads on teams and servers that needed no fix

Independent testers (models) noted these. Their other leads have a file in [bugs](../bugs/). Each was judged by reading the code, unless it names a test.

| Lead | Result |
|---|---|
| A project's own later records take the name of its returning first one | No: `ReturnedNameTest.ReturnedFirstVersionKeepsNameOfItsProject` |
| While the loss of a middle record is accepted, a writer's next version is an upload of its own, and the name gives the older project | True. Nobody can check that it extends the project without its base, and its cards stay listed. They rejoin when the record returns |
| A node whose last census failed before a record is no possible holder, although it may have returned | A returning node clears that mark within a second. Counting all such nodes would keep a large network from ever deciding a withheld manifest |
| A writer ignores a failure of its request to look for the manifest | True, and harmless since nodes report their unreadable copies |
| That request has no rate limit | It asks the nodes only about the team's own unconfirmed payments, as each census does |
| In a partial outage, the parity audit can list a file twice | True if a stripe lacks more chunks than it has parity. The other choice is to omit a file without knowing that it is protected |
| After a waived restore, also later accounts must accept a loss | True. The ledger cannot tell them from those that the backup lacks. `reconcile` says so |
| A server remembers a failed backlog for 10 minutes | Each of its commits stores its own record regardless |
| A repeated `rm` of a path over 256 bytes fails twice | True, with explicit errors, and nothing changes |
| The longest name, an edit and 17 charges can exceed a record's size | Possible. The commit then fails explicitly |
| A signed S3 header with a tab is refused | True for boto3, which signs it as a space. Not compared with S3 |
| A home that has only probed its records stores no copy of the roster | True until its next record, as after a change by 0.4.0 |
