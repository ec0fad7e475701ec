# A link's backlog behind a lock refused writes to other documents

An independent test healed a link with 900,000 writes to 20 documents that were locked at the target. They exceeded the shard's drain
budget, so for 28 s it refused even a small write to another locked document. The drain took 16 s.

Queues take turns, so a long one delays a short one little. Short queues now have a budget in which every queue counts for at most 5 ms.

A queue is also short if only its replicated writes make it long, provided that it drains within the budget while all queues take turns. A
histogram of the queues' lengths bounds that time.

Still open: such a backlog can miss the 10 s deadline, and a local write that would miss it too is refused. Holding the backlog in the stream
would delay the partition's other keys instead.

Tests: `QueueAdmissionTest.admitsShortQueueBesideBacklogOfAnySize` and `admitsLocalWriteBehindReplicatedBacklog`.
`admitsLocalWriteBehindReplicatedBacklogsThatExceedDeadline` is expected to fail.

## Why it stays open

A replicated write's verdict depends on whether the holder writes, so none can be resolved before the release. Each then needs its own
conflict record or change, at about 12 µs, and nothing bounds their number.

| Option | Fault |
|---|---|
| Hold the stream at the locked document | Other keys wait, and the write lands no sooner |
| Resolve only the last of a document's writes | The others lose to a holder without a record |
| Admit local writes whatever the backlog | They would be accepted and late; the guarantees allow a refusal under overload |
| Write tentative conflict records while the lock is held | Could work, but every reader, purge and repair of the log would have to know them. Not tried |
