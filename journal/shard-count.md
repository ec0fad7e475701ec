# Unequal shard counts

## Problem

Shard `i` exchanged frames only with shard `i` of other nodes, so all nodes of both sites needed one `shard_count`. Changing
it stopped both sites, and the default was 2 on any machine.

## Options

| Option | Result |
|---|---|
| A fixed number of logical shards, mapped to threads | Not built. Sixteen logical shards on two threads would send eight times the frames |
| One Raft `Peer` per remote shard | Not built. Groups hold their `Peer`, so a restart with another count would rebind every group |
| **One `Peer` per node, with one link per overlapping remote shard** | Groups are unchanged, and equal counts send the same frames as before |

Shards `i` of `a` and `j` of `b` overlap if `i` and `j` are congruent modulo the greatest common divisor of `a` and `b`.
Counts of 2 and 8 give a shard at most four links per node; 3 and 4 connect every pair. A peer is reachable only while all
its links are, so one stalled remote shard also moves the leaderships that its siblings share with the local shard.

## The default

On 4-core nodes at 18,750 writes/s per site, 2 shards had a lower latency than 4, and 4 a higher saturation. The default is
therefore half the CPUs, rounded down to a power of two. The limit of 8 is computed, not measured: at 48 nodes a node leads
21 partitions, so the busiest of 16 shards would be 50% above the mean.

## What went wrong

- Raft first learned a peer's count only from that peer's Raft frames. A new learner sends none until it is addressed, so a
  leader kept addressing a shard that did not exist. The first 360 simulator seeds missed it.
- The simulator could lose the notice of a new connection for good, while the server dials until a handshake succeeds.
  Announcements then used a wrong count for one more interval, and failed the routing check. It now repeats the greeting.
