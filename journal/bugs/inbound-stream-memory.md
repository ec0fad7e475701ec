# A healed link crashed the target site

**Found by** an independent test of the recovery tools. After 28 puts of 20 MiB during a link cut, the heal made the
target's nodes run out of a 512 MiB heap, 10 times in 100 s.

**Cause.** Each session assembled up to 96 MiB, and the pacer stopped counting an uncommitted batch after 250 ms. Only each
source's own limit bounded either sum.

**Fix.** `CommitBudget` counts what the streams add to a shard's uncommitted entries until those commit. It measures the
store's growth, so it includes what a small write causes. A batch that exceeds it is split, or its writes are queued if it
must commit as a whole. `AssemblyBudget` bounds the fragments. A fragment cannot wait, since the rest of an older message may
be behind it, so the newest message's session is closed instead. A reservation by the source would avoid that waste, but
needs a new message and would not protect against a source of an earlier release.

**Cost.** A link waits while the target has 42 MiB uncommitted. More than 96 MiB of incomplete messages from several sources
are partly sent again. An independent test of the first version found that three sources wasted a third of the link that way.
A link now sends one large message at a time, and pauses after a drop. In the simulator four sources of 20 MiB bodies then
waste nothing, and eight take 15% longer.

**Tests.** `StreamMemoryTest`: `boundsUncommittedBytes…`, `defersRestOfElidedRange…`, `fillsLinkWithLargeBodies…` and `completesOldestMessage…`.
