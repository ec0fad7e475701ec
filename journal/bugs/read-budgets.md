# Read-only clients exhausted a node's heap

Three independent tests crashed nodes with 12 to 24 readers of one large conflict record, and with 42 stalled readers of the change
feed. Each request loaded and encoded its own copy before any budget applied, and a stream buffered whole lines.

Conflict reads, feed polls and partition scans now reserve memory from a node-wide `ReadBudget` first. They queue, and get 503 after
20 s; an export waits longer. A feed polls for less when memory is short, and long lines are sent in chunks. A lookup of a record above
16 KiB costs a second call, to learn its size.

A further independent test found that slow readers then starved the others. So exports together get half of the records' budget, a
listing waits without its merge permit, and a poll can cover fewer partitions.

Tests: `ConflictApiIT.concurrentReadersOfLargeRecordStopNoNode`, `ReadBudgetTest`, `FeedSessionTest`.
