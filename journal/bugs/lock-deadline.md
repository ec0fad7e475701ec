# Deferred writes that missed their deadline

Two runs on separate machines missed P4 ([scaling](../scaling.md)): 336 writes after a site's power loss, and 408 after a node
was killed at 89% of saturation. Their logs could not say why, so both were repeated on one machine.

The cluster had 2 x 3 nodes with one core and one shard each, a 2 GiB heap, data on tmpfs, `--keys 100000` and
`--locked-keys 5000`. It saturated at 33,000 writes/s per site in one run. Builds shared the cores, and changed the capacity
between runs by more than any change below, so **failed requests cannot be compared between runs.** A temporary patch logged
every grant, deferral, release and landing with the machine's monotonic clock, which the nodes and `bench` share. "Before"
is 79d1f3d, and the changes are in 5b81496.

## A killed node: the writes were not late

At 34,000 writes/s, `bench` reported 1,062 late writes, by up to 54 s. The nodes' logs showed that all 51,911 deferred writes
had landed within 0.94 s of their lock's end. The two remaining nodes refused about four of five attempts, and `bench`
counted that time in two ways:

- It learns that a replicated write has landed by reading it. Its reads were refused too, and it sends none while its next
  lock request is unanswered. Of the reported writes, 996 were replicated.
- It counts from when the holder first sent its release, and the release was refused for up to 22 s. That explains each
  of four samples from the 66 local writes.

Wrong guess: a saturated shard drains its queues too slowly.

The check is unchanged. Flagging only what a successful read proves to be late would hide the real misses of an outage, when
nothing can be read. It therefore still reports 485 to 1,456 late writes under such an overload. The longest real delay in
those four runs, with variants of the changes below, was 2.3 s. That omits two writes behind a release that the killed leader
logged but never committed.

A refused release does harm all the same: the queue waits, and the holder's token can expire before its scan is accepted. A
write or unlock with the current token now passes the limit on active requests. There is one per lock, and the memory limit
still bounds a holder whose writes fail.

Refusals were also expensive. At 35,000 to 105,000 a second, looking up the document for a prefetch took 13% of a shard's Java
samples, most of them for requests that were then refused, and Jackson's `ObjectMapper` took 5%. A request that will be
refused now skips the prefetch, and the error's JSON is written directly. The gain in throughput was not measured.

## The overload did not end, because the catch-up did not

The restarted node stayed idle for the rest of that run. A saturated leader reads back 192 KiB per tick, its turns took 15 to
45 ms, and it appended more than that. The node gets its leaderships back only after its catch-up, so the two others
stayed saturated. Only the snapshots that follow a full log could end this.

Each appended entry now adds its own cost to the read-back budget. To cancel the noise, the two sites of one cluster ran
different multiples of that cost, and one node of each was paused for 10 s, twice, at 22,000 writes/s.

| East's and west's multiple | East: resumption until the leaderships were back | West: the same | Most refusals/s in 5 s, east / west |
|---|--:|--:|--:|
| 2, 0 | 10-15 s | not within 25 s | 21,000 / 2,600 |
| 1, 2 | about 25 s | 10-15 s | 18,000 / 50 |
| 0, 1 | not within 25 s | 15-20 s | 1,100 / 2,000 |

Without the addition, the backlog grew even while nothing was refused. East's cores seem to have been busier in the first two
runs, so the refusals do not show what a faster catch-up costs. We chose 1, the least that always makes progress, because an
unthrottled catch-up has [stalled writes before](../returning-node.md).

It may still have a cost. At 128,000 writes/s, the longest SDK write during a catch-up exceeded 3 s in two of three runs with
this change and the others of that time, and in none without them ([later work](../returning-node.md#at-70-of-the-warm-peak)). The change was not
measured alone. We kept it, because without it a partition can stay at two current replicas for as long as the load lasts.

## A power loss: the writes were late

The three nodes of a site were stopped, killed after 10 s, and started with a new boot ID. Partitions served again 22 to 38 s
after the fault, and no write can land before that. Locks were extended by 14 to 23 s: the downtime, and the start of a JVM on
one busy core.

When one node's log writer was frozen 0.4 s before the fault, as if it had lost unsynced writes, 15 locks were extended by
25 to 26 s, and the others by 14 to 17 s. Another replica won the election and handed over to that node within a second, before it had logged a
reading of the lock clock. The node had fetched the last reading from it, and so dated the reading to its arrival. Its own
log held the previous reading, but the process's uptime was added only on becoming leader, when that had been replaced. A
follower now adds the uptime before it applies an entry. The same fault then extended locks by 14 to 18 s, with no outlier.

| Rejected | Why |
|---|---|
| Let each new leader log a reading at once | It would also replace the exact clock of a successor that has not rebooted |
| Count from the launch of the JVM | The previous process may still run then, and receive a later reading |
| Count the downtime on the wall clock | A clock step would shorten locks ([locks](../locks.md)) |

This may not be what delayed the 14 unexplained writes on separate machines. Another cause is possible there, and was not
reproduced: a write waits on a node that does not lead, the next lock is granted elsewhere, and the node then becomes leader.
Such a write no longer waits for a prefetch, but it can still wait in a socket's buffer.

## Left open

- No run had a full collection, and young pauses reached 176 ms. But the heap after a collection grew by 1 to 2 MB/s, so under
  such a load the parallel collector must collect a 1 GiB old generation about every 10 to 15 minutes. G1 was not tried.
- The nodes export no figure for the delay after a lock, which would be exact under overload.
- A restarted node takes no leadership until all its groups have caught up, although it is idle and the others are saturated.
