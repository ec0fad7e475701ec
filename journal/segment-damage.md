# Stale records, page faults and the scrub

Tests of the first damage handling found five faults. Each test failed before its fix.

## A stale record of the same key

In a file-level copy of a running node, the index and the segments are from different times. Segment IDs were reused at
once, and files were overwritten in place. With documents of equal size, an index entry then found another version of its
own key, with valid checksums. Comparing the key, which we had thought sufficient, passed it (`FileCopyTest`).

| Option | Result |
|---|---|
| Part of the record's checksum in the index entry | Rejected: the entry has no free bits |
| A generation per segment in RocksDB | Rejected: a row on which all partitions depend, and a commit per compaction |
| No recycling | Rejected: deletions delay the WAL (hot-path.md) |
| IDs that cycle | Alone, 1 of the test's 4 cases fails: a recycled file still holds old records |
| The segment ID and offset in the checksum | Alone, 3 of 4 fail: the same ID makes the same checksum |
| Both | Chosen. It needs no stored state |

Earlier releases cannot read such checksums, so under cluster version 1 files are deleted instead of recycled. So are files
that predate a restart, because nothing records whether their checksums include the location. A copy taken from an
earlier release may still hold stale records of the right key; nothing in that format identifies them.

## A page fault that fails

Loading cold records with `read` is not enough: residency flags are hints, and a page may be evicted after its check. The
JVM turns SIGBUS into an `InternalError`, which stopped the node. Catching it around the copy works in the interpreter, but
compiled code throws it later, outside the `try`. A native call inside the `try` forces it. `Thread.holdsLock` takes 28 ns,
twice per metadata read of a sealed segment. A sentinel byte could skip most calls, but depends on the order in which the
JVM's copy routine writes. `MappedFileFaultTest` checks both execution modes, since the JVM does not specify this.

## What the scrub did not see

- It read the mapping, so a cached page hid the disk. It now reads with `O_DIRECT`.
- It skipped open segments, which on a quiet shard stay open until the next restart. Each daily pass now seals them.

The fifth fault: a file that could not be opened (EIO) stopped the start. It now counts as missing.
