# A write that got 202 could vanish

Independent tests of the HTTP API, of replication and of recorded histories each sent attribute writes or deletes with
`Prefer: respond-async` to locked documents. If the write failed when it landed, behind a delete or at the attribute limit, its
failure was discarded, because no client waited.

- An edit is now evaluated on arrival too, and refused if it fails. This is skipped if an earlier local write is queued, which could
  make it valid.
- An acknowledged delete writes its tombstone even over another, so it beats an older re-creation at the other site.
- Any other failure is logged with the request and the error. Its reason is `not_applicable`, or `lock_holder` before cluster
  version 3. The document does not change, so the lock record reserves the timestamp for the record's ID.

An import is the exception: it fails without a record, which would show a site-local attribute to the other site.
Applying an attribute write behind a delete was rejected: it would revive the document.

Tests: `QueuedWriteOutcomeTest` and `ExtremeWriteTest`.
