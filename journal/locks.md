# Locks and their queues

The options below were compared by reasoning; only the chosen ones were built.

## Expiry across failover

A lock must last its full duration, whatever the wall clocks do, and its queue must drain within 10 s after that.

| Option | Fault |
|---|---|
| Replicate a wall-clock deadline | A clock step, or skew between nodes, shortens or extends the lock. |
| Restart the full duration on each new leader | A failover at second 29 delays writes by 29 s more. |
| Log each lock's remaining time periodically | 50,000 records per interval. |
| One replicated lock clock per partition | Chosen. |

The leader advances the lock clock with its monotonic clock, and logs a reading with each grant and once a second while
locks exist. A follower notes its own monotonic time when it applies a reading, and continues from there if it is elected.
A reading is always applied after it was taken, so the clock can lose time but never gain it. The cost is one small entry
per second for each partition that has locks, and nothing otherwise.

Two tempting refinements are unsafe:

- Keeping the largest offset seen, instead of the latest, loses less time. But a later leader's clock may be behind an
  earlier one's, and its locks would then expire early on the third leader.
- Counting a whole site's downtime from the wall clock would let a clock step during the restart shorten a lock. Downtime
  therefore does not count.

### Time that the clock lost needlessly

After a power loss of a whole site, deferred writes landed up to 22 s after the lock's nominal expiry. A replica took the
moment at which it applied a reading for the moment at which the reading was taken, and it applies its recovered log only
after an election. Three better lower bounds need no wall clock:

| Bound | Recovers |
|---|---|
| A reading that was in the log at start-up was taken before the process started | Recovery, the wait for the other replicas, and the election |
| The leader logs its boot ID and its offset from `CLOCK_MONOTONIC`, so the same host can continue exactly | All downtime of a process restart, if that host leads again |
| Readings with the same logged offset come from one clock, so the best of them counts, less 10% of the time between them for drift | The election, if the last reading was uncommitted when its leader failed |

Counting the time since boot was rejected: a disk that moves to a machine with a long uptime would end its locks early.
A last-alive stamp on every node would let any host count a process's downtime, but it must be written before every WAL
batch.

Mutations now age on this clock too. With wall-clock stamps, a leader that inherited a backlog reported a clock step as lag,
and a step is itself a cause of leadership transfers.

## Versions of the writes that lose to the holder

Each loser needs a unique version below the holder's, because the version is the record's ID. Arrival timestamps are not
enough: when the document's version is ahead of the clock, rule 1 gives every queued write the same `version + 1`. The
holder's write therefore skips one timestamp per queued entry, and each loser takes the greater of its arrival timestamp
and its reserved one.

The holder's write does not touch the queue. It stores the range of positions that it overtook, and the normal drain logs
the losers in batches. A queue of 100,000 entries costs the holder no more than an empty one.

`replace` and `remove` without a CAS are technically conditional, since the document must exist. They would pass that
condition and erase the holder's scan, so they lose too.

## Queued lock requests are not replicated

After a failover no client would receive the token, and the grant would only delay writes by 30 s. The request waits in
the leader's memory at a queue position, and is answered "not leader" if the leadership ends.

## Draining

All drains and purges of a shard share 256 items per event-loop turn, plus one for each item queued in that turn, so a
drain outpaces arrivals however long the turns get.

That fixed budget, with at most four uncommitted batches per document, was too small. On a machine at load average 70,
`bench --scenario lock-queue` took 13.1 s to drain 200,000 writes from one key, beyond the 10 s deadline. The budget now
grows with the time since the previous turn, by one item per 15 µs up to 4,096, and a drain waits for its commits only when
a quarter of the shard's memory budget is in use. A later run, at load average 40, drained in 5.4 s.

### The drain stalled other keys

That budget raised other keys' write p99 to 262 ms. A temporary log of slow turns, with their CPU time, and `perf` showed
two causes.

- **The budget asked for more than a shard can do.** An item cost about 15 µs with its commit, on a thread that also served
  requests, and earned the next item after 15 µs. So each turn was longer than the last, up to 4,096 items and 40 to 60 ms.
  A turn now gets a slice of 0.5 ms. The guaranteed rate is one item per 25 µs, which drains 200,000 in 5 s, and a turn
  takes only a quarter of the overdue items, so one collector pause does not cause a second stall. Entries are read 32 at
  a time, by a range scan.
- **The event loop did not poll its sockets.** With short slices, ticks were still 40 to 56 ms apart, all of it CPU time
  and with no long task. A log sync that ends during a turn queues a task, which queues the next turn, and Netty polls only
  when its queue is empty. `TurnScheduler` allows two turns between polls.

Three alternating rounds of `lock-queue --rate 2500 --keys 20000 --warmup 10s --lock-duration 18s`, with one shard per
node, 256 partitions and data in memory, on 10 CPUs that builds shared:

| Version | Other keys' p99, ms | Maximum, ms | Drain, s |
|---|--:|--:|--:|
| `3842e04` | 195; 142; 137 | 606; 453; 430 | 4.3; 4.4; 4.1 |
| Polling only | 142; 187; 105 | 541; 475; 391 | 4.4; 4.4; 4.1 |
| Slices and scans only | 44; 26; 21 | 125; 133; 57 | 3.4; 3.5; 3.3 |
| Both, `8be4c35` | 36; 13; 21 | 114; 42; 79 | 5.0; 3.4; 3.9 |

Polling alone gains nothing while one turn takes 50 ms, and its gain on top of the slices is inside the noise.

With the standard layout on a disk and an idle machine, the p99 was 189, 362 and 137 ms before, and 11 and 24 ms in the two
runs after, between them. The drain went from 4.2-5.3 s to 3.7-4.1 s. The worst old run had a write of 1.3 s and failed,
because 99,000 of the queued writes were not acknowledged; a change of leader is the likely cause.

The first attempt failed. RocksDB's point reads were the largest part of the profile, so it used range scans, and
stopped counting the batch's own time toward the next budget, at 10 µs per item. The p99 stayed at 144 to 173 ms in two
runs: the scans filled the block cache, which cost page faults, and the commits and requests still earned the next batch.

## What the property test missed

Eight bugs were seeded to check `ConvergenceTest`. It caught six within 57 of its 300 seeds. It missed "a new leader does
not load queues without locks" and "a purge ignores the queue", because its short queues drain in the same Raft entry as
the release, so that state is never committed. Each now has a scenario test.
