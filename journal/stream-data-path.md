# The stream's data path

## Problem

In 0.3.0 the cross-site stream took 6% of the servers' CPU outside the JIT compiler, and allocated 1,750 of 17,900 bytes per write (uniform keys, 16,000 writes/s, async-profiler 4.1). Once leaders applied their entries as bytes, the sender also had to decode each write from the backlog, and the stream alone exceeded the 2 KB that a whole write may allocate. A third of its CPU was the `send` call for frames that were 4 ms apart.

## Allocation

Bytes per client write, from one sampled profile of each build, on an oversubscribed machine:

```sh
benchmarks/profile.sh --keys 20000 --heap 1GiB --warmup 80 --output DIR \
  --async-profiler LIBRARY --profiler-options event=alloc,total 8000
```

A sample stands for 4 bytes per write, so a row is uncertain by about 20. Each change affects other stacks, which separates their gains.

| Stage | Before | After | Change |
|---|--:|--:|---|
| Read the backlog | 579 | 0 | Views of its chunks |
| Encode and send | 379 | 57 | One reused frame buffer |
| Decode | 548 | 165 | Views of a reused copy of the frame |
| Prefetch, resolve, write | 605 | 265 | One lookup instead of three, and a reused result |
| Append to the backlog | 17 | 83 | A loss at this rate; see below |
| Dispatch, timers, acknowledgements | 178 | 87 | Fewer frames |
| **Total** | **2,307** | **657** | |

At this rate a batch holds about one write. Of the rest, about 250 bytes are per batch, frame or entry. About 240 are the `Key`, and the old and the new `DocumentMetadata`, which the lock table, the index and `DocumentWriter` still take as objects. CPU time was not compared, because the machine was too busy.

**Backlog chunks.** A chunk that filled before its trim used to be copied, on all three replicas. By calculation that is about 1 KB per write once more than 32 writes of a partition are in flight, as at saturation. Chunks are now reused: 20,000 entries with up to 260 in flight use fewer than 20 arrays instead of over 600 (`MutationChunkTest`). At a low rate no chunk fills, and the new design costs 66 bytes more, because each flush takes the open chunk's array and its successor grows again.

**The backlog keeps its format.** Storing whole records there would make an append one copy instead of eight. It would also add about 16 bytes and the local attributes to each entry, need a record for each of the kinds that are no documents, and need a second reader for old disks. `Mutation`'s encoding would have stayed anyway, in entries, queues and snapshots. The backlog therefore copies the record's replicated byte ranges, without decoding them. An expiry time and a collection ID will have to be added to that encoding, and to the link's.

**One lookup.** The prefetch stores its result in the mutation's view, with the number of the leader's next effect. The read and the swap reuse it unless the key has had an effect since, or an effect since has committed. A CAS alone would not do, because a vector update keeps it.

## Frames

| | Before | After |
|---|--:|--:|
| Frames per second on a busy link (`FramePacingTest`) | 250 | 100 to 104 |
| A lone write just after an acknowledgement | Waits for the interval | Leaves in its turn |
| Prompt commits per second at a target of 8 partitions and 10,000 writes/s (the same test) | 760 | 0 |
| Node-to-node packets per write, in the two runs above | 2.34 | 2.11 |
| WAL syncs per write, likewise | 0.93 | 0.90 |

The prompt commits came from the memory accounting, whose listener made an entry urgent after each 8 KiB. Only a catch-up asks for them now, because its window is sized by the commit latency.

The interval is 10 ms because the lag limit leaves 60 ms beyond the link's 40, of which the target may defer its commit by 20, and its syncs have a tail. The two runs had a lag p99 of 80 and 122 ms, but a write p99 of 19 and 64 ms, so they show the machine and not the 6 ms that the change adds. **The lag needs a comparison on a quiet machine.**

Left as they were:

- **Acknowledgements every 50 ms.** They now travel in frames that are sent anyway.
- **Trims.** A checkpoint is always in the entry of its writes. A trim waits 500 ms for another entry, and one that gets its own is deferrable. A longer wait would save entries only in partitions that are nearly idle, and would make a salvage keep more writes that the other site already has.

## What failed

The longer interval made `SaturatedSiteTest` miss its 30 s for the return of a restarted node's leaderships. The cause was in Raft. A follower that is 50 times slower than a server needed longer than the election timeout for the 2 MiB catch-up window. It became unreachable, and then got the same burst again. Any change of timing moved the result, so the window now shrinks after such a timeout.

| Simulated seconds until the node leads its share, by seed | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Before these changes | 21 | 24 | 20 | 23 | 23 |
| With them | 35 | 29 | 28 | 21 | 20 |
| With them and an interval of 4 ms | 27 | 27 | | | |
| With them and the shrinking window | 20 | 20 | 16 | 18 | |

## Compatibility

A site of 0.3.0 ran against a site of this build, which had opened 0.3.0's disks with a backlog of 15,000 conflicting writes. Both backlogs drained, bodies of 5 MB crossed in both directions, `bench` found no violation in 105,000 writes, and `verify` found 96 identical replicas.
