# Large documents were never elided

**Found by** an independent test of the cross-site logic. Thirty versions of one 8 MiB document took 104 s to converge on a
link that carries the document in 4 s.

**Cause.** A range closed at 8 MiB before elision, so it held one such write.

**Fix.** `RangeReader` drops a body of 512 KiB or more when it reads the successor, and counts only what remains, up to the
28 MiB that a range could already reach. One partition per shard reads such a range at a time.

**Still open.** A range commits as one entry, so documents of one partition that alternate and together exceed 28 MiB are
not elided. Neither are keys that repeat less often than every 4,096 writes of their partition. Both need a range that
commits in parts.

| Considered later | Why it was not built |
|---|---|
| Longer ranges, now that one can [span turns](long-range-stalls-slow-target.md) | They only move the limit. The partition's local writes wait for the whole range, and its bodies must fit the heap |
| Committing a write without a body before its successor | If a local write then makes the successor lose, the earlier ones were neither applied nor logged. Correcting that needs a durable row per elided write, and pending verdicts |
| Sending a key's last body at its first elided write | The later ones would count as duplicates, so a key whose first writes lose needs durable state too, and the source an index of its whole backlog |

**Tests.** `StreamMemoryTest.elidesVersionsOfLargeDocuments`, and the expected failures beside it.
