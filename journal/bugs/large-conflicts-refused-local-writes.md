# Large conflicts caused refusals of small writes

**Found by** an independent test of the cross-site logic. While a site recorded conflicts of 20 MiB documents, up to 5% of its
local writes got 503.

**Cause.** The engine refuses writes at 96 MiB of unflushed data, and a conflict adds 40 MiB. A leader admitted one whenever no
flush was due, whatever it had not yet committed. A follower applied one at up to 64 MiB. Its 3 s of waiting for room also
counted from its first wait in a catch-up, so it soon stopped waiting at all.

**Fix.** Both count the uncommitted bytes, and a follower applies a large entry only if that leaves 8 MiB. While a follower waits,
the shard's leaders take no large message, because they would otherwise win the room after each flush. The 3 s start again once the
follower has kept up for 250 ms.

With 30 such conflicts on real processes, 84 of about 2,000 small writes were refused before, and none after. The catch-up took 7 and
6 s (one run each).

**A follower that stayed behind.** After its 3 s, a follower took the clients' room on purpose, because only the engine's pressure slowed its
leader. The test passed only by its seed, and failed with 2 of 8 others. Such a follower now keeps waiting while the shard's followers make progress, and its shard withholds
acknowledgements from 64 MiB, until the next flush begins.

**Still open.** Small writes waited up to 3 s in those runs, behind the large entries of their own partition. If the losers are small and only
the winners large, 1% were still refused: the copies of winners wait for commits, but not for room in the engine. Most of them are made
by the drains of documents' queues, and making those wait would risk the 10 s within which a write behind a lock must land.

**Test.** `ShardMemoryTest.refusesNoSmallWriteWhileLargeDocumentsConflict`, and the expected failure beside it.
