# One scheduler and one admission controller

## Problem

Each latency fix had added its own budget, with its own estimate of a shard's load: late ticks, entries per interval, the
time between turns, the time since a local write. They fed back on each other. A saturated leader cut its read-back to the
minimum, so the node that would have relieved it [did not catch up](bugs/lock-deadline.md). Admission counted requests, so a
slow shard accepted seconds of work, and one partition could use up the count.

## Scheduler

Each class gets a slice per turn, `max(minimum, share x average turn)`, and asks for another turn while it has a backlog.
The minimum bounds the delay that a backlog adds to a short turn, and the share prevents starvation in a long one. A
catch-up used to read up to 2 MiB in one tick; it now reads for 0.3 ms per turn.

A share covers only the class's own step. The commit that follows is not attributed, and costs from half as much for a
drain to several times as much for a client's write. That is why clients have only 15% and drains 50%.

| Option | Result |
|---|---|
| A fixed quantum per class, as in Seastar | Not built. Short turns would end the batching that gives a saturated shard its throughput, and long ones delay every request at low load |
| Token buckets of time | Not built. An idle class would start with a full bucket, and stall one turn |
| 45% for drains | 200,000 modelled writes beside turns of 25 ms took over 6 s. 50% passes |

Each item also counts for at least 2 µs. That bounds a slice's bytes, and keeps batches finite where the clock stands still.

It replaced `BackgroundQueue`, `ReadBackRate` and its credit for new entries, both replay budgets, the verification's
chunks per tick, the extra mutations per turn, and the load estimates of `ReturnPacer` and `InboundPacer`. Windows and
rates that protect something other than the thread remain: the peer windows, `CatchUpWindow`, the snapshot and scan
rates, and the pauses between large writes. So do the followers' `ApplyQueue`, the sender's limits per turn, the read
bytes per tick and the time slice of HTTP queries.

`DiskLimiter`, which the [disk scheduler](disk-scheduler.md) later replaced, joins the pauses of segment writes and file deletion. One thread pauses as a flush did
before; several share a third of the time. Its effect on latency was not measured. The segment scrub stays outside:
it runs on the collector's thread, where pauses of up to 3 s per segment would delay compaction.

## Admission

Requests beyond the client slice wait in a queue, which makes the delay visible. The expected delay is the position divided
by the recent service rate. The age of the queue's head, which CoDel uses, was not chosen: it lags by a whole queue, so
refusals on arrival would come in bursts that empty the queue.

Keys are served round-robin, 128 requests at a time. One at a time would refuse nearly all writes to the popular keys of
a Zipf workload, which are also the cheapest.

Netty reads at most 1 MiB per connection and poll by default, about what a saturated shard serves meanwhile. An overload
could then wait in the socket, where nothing refuses it. The limit is now 8 MiB; this was not measured alone.

## Results

In `SaturatedSiteTest` a simulated site saturates at about 2,200 writes/s.

| Offered writes/s | Acknowledged per second | Longest answer |
|---|--:|--:|
| 3,000, with a bug that disabled the client slice, so that only the count applied | about 1,300, and none refused | 6.6 s |
| 4,400 | 2,380 | 0.92 s |

A node that was down for 30 s at 90% of that rate led its share 22 s after its restart, while the others were saturated.

On one machine at a load average of 35 to 85, one site ran the old code and the other the new, and then they swapped. Each
node had one shard, with 256 partitions and data in memory. The client retried refusals. Figures are one site's writes/s.

| Load | Old | New |
|---|--:|--:|
| 2,048 in flight | 60,400; 46,100 | 61,700; 48,300 |
| 130,000 offered | 78,800; 88,800 | 73,200; 82,200 |
| Refusals per second at that rate | 49,000; 66,000 | 58,000; 158,000 |

Under overload the new code completed 7% less and refused more. Clients waited up to 25 s in those runs, although the
servers' mean request time was below 90 ms; the report does not separate the sites. Earlier runs of one version after the
other, without the larger reads, gave 185,000 writes/s for the old code and 144,000 and 125,000 for the new, and in a surge
a p99 of 0.3 against 6 s. The machine's load doubled between them, so they prove neither a loss nor its absence.

## Cold documents

The first version let 1,024 requests per shard wait for the disk. On an overloaded machine a load then took 0.6 s, for
drains and inbound streams too, whose share of the thread does not help them there. The number of loads now follows their
delay, with a target of 50 ms. In that run `bench` reported 22 late deferred writes. Its three samples were replicated
writes, whose figure [includes refused reads](bugs/lock-deadline.md), so the nodes now export `lock_drain` themselves.

## On separate machines

`SchedulingPolicy` was switched on and off in three alternating pairs, on 2 x 3 four-core machines at 35,000 hot writes/s per site.
Write p99 was 79 / 102 / 148 ms with it and 119 / 88 / 90 without, or 1.7 / 1.8 / 2.3 against 1.6 / 1.7 / 1.8 times the floor. It
gains nothing there. It remains only because the two-core nodes for which it was tuned were not measured.

Three overloaded runs each had writes that `bench` counts as late for P4: 22 after a cold restart, 53 while a host withheld half
of one node's CPU time, and 27 in `surge`. All nine that it printed were replicated writes, which it times with reads that
overload can refuse; in the surge, the servers' own peak lag was 3.8 s. We have not shown whether the writes or the reads were late.
