# The importer silently stopped or skipped documents

Independent tests of the HTTP API and of operator procedures found four faults.

- The feed showed bytes that are not UTF-8 as U+FFFD, so the importer addressed another key. A long one threw, which cancelled
  its periodic task. The feed now adds `key_base64`, and a failed task ends the command with an error.
- A CAS mismatch was taken for a newer write, but another local attribute causes one too, and the feed's `put` lines omit that.
  A mismatch now queues the key for a lookup.
- After a power loss, which closes no connection, its feed readers waited for ever. They now ask for heartbeats, and reconnect
  after 15 s of silence.
- `--importer-index` selected a contiguous range, not the documented residue. Each importer now has a response from more leaders.

Tests: `ImporterIT.importsKeysThatAreNotUtf8`, `importsWriteWhoseOtherLocalAttributeChangesWithinDelay` and
`importerFromNowImportsItsShareOfWritesDuringFailover`.
