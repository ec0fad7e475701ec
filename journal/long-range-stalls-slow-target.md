# One range of omitted bodies deposes a slow leader

**Found by** the simulator, with shards 100 times slower than a server's. A range of 901 entries took 727 ms, so the leader
lost its followers before the commit, and the same range then stalled each successor.

**Cause.** The target resolves a range of up to 4,096 entries in one turn, because it must commit as a whole. That takes
33 ms in the simulator's model of a server.

**Not fixed.** Spreading it over several turns requires that the partition holds back its own writes and proposals
meanwhile. Shorter ranges would omit fewer bodies, and would not split those that the backlog has already discarded.

**Test.** `SlowTargetTest`, which is expected to fail.
