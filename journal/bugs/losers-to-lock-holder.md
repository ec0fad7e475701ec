# Edits that lost to a lock holder got no record, or an invented body

Independent tests of the SDKs and of recorded histories queued path edits and increments, and let the holder replace or delete the
document. The losers were evaluated on the holder's document. They failed without a record, or were logged as `0` or `{}`. If the
holder wrote 16 MiB, 988 of 1,000 accepted edits were refused, because parsing that body for each would have missed the deadline.

The holder's write now retains the content that it replaces if an edit is queued. The first loser is evaluated on that, and each later one
on the record of the loser before it. That is the size for which they were admitted, so no landing is refused any more. A loser without
a result is logged as its request. So is one whose holder wrote under an earlier release or before cluster version 2.

The cost: such a holder's write logs the old content once.

Tests: `QueuedWriteOutcomeTest`, which covers every pair of a queued write and a holder's action, and
`BodyTransformTest.logsEveryQueuedPatchWithoutParsingHoldersLargeBody`.
