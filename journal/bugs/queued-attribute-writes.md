# Queued attribute writes exhausted the heap

An independent test of replication queued 200 attribute writes of a few bytes behind the lock of a 20 MiB document. At the unlock,
each leader in turn ran out of memory. Another test queued 95,000 increments beside a 60 KB attribute, and they landed minutes late.

An edit of a user attribute logs the whole body again, and most writes log the local attributes again. Only path edits were
charged for what they rewrite, so admission took any number, and one slice of the drain built an entry of gigabytes.

`RewriteCosts` now charges every local write. Independently of the charges, a batch ends after 4 MiB of effects, and the drains of
large documents wait while 16 MiB of theirs are uncommitted. So a queue that 0.2.0 admitted drains too, although it may be late.
The sums end the lock record, where 0.2.0 ignores them.

The cost: writes that could not land within the deadline are refused on arrival with a retryable error, from the 18th on a
document of 20 MiB.

Tests: `RewriteCostTest`.
