# Review of local copies, updates, the queue and its pages

A model that wrote none of the code read it, and used the programs of cac9a0a8 on a development network of 8 nodes, with exfat-fuse and ext4 images and Chromium.
Most cases ran once. The machine has no `/dev/disk/by-uuid`, so each volume id was empty, as it is on a share.

## What broke

Most defects needed a second job, a second card or a retry. The last column is the result of repeating the case with the changes of 4eec3e0a, or of the commit that it names.

| Case | Result | Then |
|---|---|---|
| A card is queued again after an edit that keeps sizes and times; a failed job is retried without its card | [wrong SAFE TO ERASE](../bugs/erase-verdict/jobs-trust-an-earlier-record.md) | open |
| A kill just after a payment, and a source that grows | [`--max-total` exceeded](../bugs/client/kill-hides-a-payment-from-max-total.md) | fixed by efd87c39 |
| The next card, of the same name, is in the reader at the verdict | SAFE TO ERASE with its path, and no warning | warns |
| Four cards of one name, with the same copy directories | 3 jobs failed after their copy | fixed |
| Two cards, and room for one | both waited for ever | fixed |
| A job is cancelled during its copy | its hidden partial copy kept the drive full | not repeated |
| Another card at the path of a queued update | taken, and safe to erase | fixed |
| An unreadable file in a watched directory, or too low a `--max-total` | the other files of its job were never saved | fixed |
| `--exclude` is added to a watch, which is then removed | its unfinished job uploaded the excluded file | fixed |
| Frames of 2 KB arrive steadily in a watched directory | six paid chunks every 2 s | eight such jobs, then a pause |
| A watched path gets other clips of equal names, sizes and times, on exFAT | never saved | open, unless the volume id differs |
| A drive is unmounted between `queue add` and the run | copied to the disk below it | fixed, except for another volume there without an id |
| A job is added while its drive is absent | finished once it was connected | waited for ever; fixed by 641226a7 |
| An unchanged exFAT card is remounted with another umask | failed as changed | not repeated |
| `t 1:2.mov` is copied to exfat-fuse; `d/a` and `D/b` are | the job waits for ever; one directory, called verified | not repeated |
| An update of a directory whose ASC MHL chain has grown | stored as `ascmhl_chain (2).xml`, so the fetched history is stale | not repeated |
| A balance that covers one of two cards | both are partly paid, and neither is saved until a deposit | not repeated |
| `test_each_job_is_saved_and_paid_once` | 11 of 19 seeds failed, among them the default one | not repeated |

## What held

- No chunk was paid twice across kills, pauses, a full home disk, too low a balance, or an outage of the ledger and all nodes. After that outage, the hook ran once per job.
- Two homes added eight directories of one name to a project at once, six as updates, and each file was fetched intact.
- A key rotation during an upload, and an update after it, paid only for new data.
- A resumed `put` on ext4, also with `--verify` or `--update`, noticed an edit that kept the file's size and time.
- A job waited while another card was at its path, and survived a remount of its own.
- A watch saved names with a newline, Latin-1, both Unicode forms and 255 bytes, and files that changed or were renamed during the upload. It uploaded no file that its job excluded.
- The API refused 3 wrong tokens, 5 wrong `Host` and 4 wrong `Origin` values, among them the gateway's. An upload limited by a timetable ended 1.7 s after the limit did.
- The browser tests of the pages, the gateway's advice and the dashboard passed.

Not tried: the copy's speed on limited devices, the receipt archive, the kernel's exFAT driver, sleep, an installed service, macOS and Windows.

## Changed tests (a model's review)

| Test | Verdict |
|---|---|
| `test_get_resumes_after_a_disconnection` | stricter: one outcome per step instead of three |
| `test_one_machine_records_every_action_and_observation`, `test_scale_plan_balances_hosts_and_silences_a_third_of_the_storm` | stricter: assertions were only added |
| The test bed draws bootstrap hosts last | as many nodes fail, but on many hosts a scenario now spares the bootstrap nodes unless it has `include_bootstrap`. Such runs are milder than earlier ones |
| The test bed's deposit may take until 120 s after its client's start | a longer limit for the set-up; no check changed |
| `WriterTest`, `TreeRecordsTest` | as strict: only call sites |
| `InterruptedCopyHasNoFinalNameAndItsDamageIsReplaced` | as strict: only its polling interval |
