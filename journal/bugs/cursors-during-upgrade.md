# An upgrade from 0.1.1 expired valid feed cursors

An independent test of the rolling upgrade got 410 for every partition of a restarted node, after an upgraded leader had purged
a tombstone. At cluster version 1, that leader logged removals without their change sequence, so followers assumed that the
latest change was removed.

Version 1 entries carry the sequence again, in the encoding of 0.1.1.

Test: `ReleasedFormatTest.encodesRemovalInFormatOfActiveVersion`.
