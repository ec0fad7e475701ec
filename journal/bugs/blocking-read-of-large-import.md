# An import of a large, cold document stalled its shard

**Found by** the simulator's check for blocking reads, in one of 2,500 seeds.

**Cause.** An import with a CAS is not prefetched, but it reads the user attributes of a document that is large enough to
exceed their limit.

**Fix.** An import of a document above 48 KiB is prefetched.

**Test.** None is directed at it. The seed that showed it passes with the prefetch.
