# Backlog elision

## Problem

After a long outage the log can be larger than what the link carries in 60 s, although it changes few documents. Sending
only current documents would converge, but every intermediate write needs a verdict, and every loser its body.

## Small atomic ranges

- **One range per backlog** elides the most. It needs an index of every key in the backlog, durable progress inside the
  range at the target, and a replay rule for a failover in the middle. It was not built.
- **Ranges of 4,096 entries or 8 MiB, each committed as one Raft entry** (chosen). The checkpoint is never inside a range,
  so neither side keeps range state. An elided write is an ordinary stream entry without a body, and locks and queues
  handle it unchanged.

The cost is that a key's body crosses once per range, not once per backlog. With 50 hot keys per partition that is about
1% of the bodies; with keys that rarely repeat within 4,096 writes, elision and the disk budget save little. A range that
would shrink by less than a tenth is sent in ordinary batches, since its large commit would buy nothing.

The rule first excluded purge markers from a range, because a replay of a half-applied range relies on vectors that a
marker erases. With 1% deletes, steady purging puts a marker after every hundred writes, which would have capped ranges
at that length and defeated the convergence promise. Atomic ranges are never half applied, so the rule now only forbids
eliding across a marker for the same key. `RandomizedRecoveryTest` covers that; the exhaustive model does not include
rule 9.

## Losers' bodies

The target records the loser at once with a pending body, and pulls bodies by sequence. Its acknowledgement carries two
numbers: the checkpoint, which frees flow control, and the sequence up to which no body is needed, which frees the log.
The list of missing bodies is replicated state at the target, so the source remembers nothing.

## When to elide

A shard elides after three one-second samples in which its backlog would take over 30 s, and keeps on until the backlog
is nearly gone. Stopping when the estimate fell to 30 s would spend half the convergence budget by design.

## What went wrong

The first real run (`bench --scenario outage --scale 0.02`: about 85,000 writes to 220 keys, healed onto 2 Mbit/s) took
62.7 s and elided only a third of the writes. The simulated test had passed because its link was always slow. In the real
run the congestion windows had grown at 10 Gbit/s, and they filled with whole bodies during the stall, before anything
could be elided. Two changes went in together: a link sends no data while its oldest frame is overdue, and a sample with
no acknowledgement no longer resets the count.

| Run (2 x 3 nodes, one shard each, on one shared machine; one run each) | Writes | Elided | Converged in |
|---|--:|--:|--:|
| `--scale 0.02`, 32 partitions, before | 88,000 | 28,555 | 62.7 s |
| The same, after | 83,578 | 80,380 | 4.4 s |
| `--scale 0.5`, 1,024 partitions, 50 Mbit/s, after | 2,004,771 | 1,929,822 | 11.1 s |

The last run recorded all 80,538 predicted losers, and had drained 0.4 s after converging.

## A second late start

The small scenario later failed once in the test suite: 67.9 s, with a quarter of the writes elided. Simulated links
reproduced two causes.

An earlier test on the same cluster had grown the congestion windows, and they never shrank, so they filled with bodies
in the first half second of the cut: 21 MB in the simulation. A window now gives up what it has not used for a second,
which leaves under 3 MB.

With many links on one slow path, the initial windows alone queue for up to 18 s. That is also the customer's case: about
1,000 links on 100 Mbit/s. The drain estimate then failed in several ways. Each row adds one change; the simulated
backlog is 80,000 writes to 220 keys in 16 partitions, on 2 Mbit/s.

| Change | 6 nodes a site | 12 nodes |
|---|--:|--:|
| The time of samples without an acknowledgement counts toward the rate | 60 s | 60 s |
| A delay over 2 s resets the window to its minimum | 59 s | 58 s |
| A link that only looks stalled, for up to 30 s, counts toward the backlog | 36 s | 58 s |
| The time that the catch-up has already taken counts toward the 30 s | 30 s | 35 s |

## What the range length costs

`experiments/elision-range` encodes 36 million writes, two minutes at the customer's peak. To cross 100 Mbit/s in 60 s,
a write may take 21 bytes. Sizes are before the frame's compression.

| Keys | Uniform: ranges of 4,096 | One range | Zipf 0.99: ranges of 4,096 | One range |
|--:|--:|--:|--:|--:|
| 10,000 | 4.7 | 4.1 | 4.2 | 3.6 |
| 50,000 | 7.4 | 4.4 | 6.6 | 4.0 |
| 250,000 | 21.3 | 6.5 | 16.1 | 5.7 |
| 1 million | 70.3 | 12.3 | 34.5 | 11.3 |
| 10 million | 225.8 | 77.7 | 70.6 | 38.7 |

The customer's 50,000 hot documents fit with room to spare, and 10 million keys fit in neither design. Between 250,000
and about 2 million keys, one range would converge in time and ranges of 4,096 do not.

## Extended ranges

A complete range now extends to 32,768 entries or two bodies of the maximum size, which is about the table's "one range". Its partition's local
writes wait for its commit, so it extends only while heartbeats show a queue on the path, and is sent only if a quarter fewer bodies remain. One session
per shard may hold such a range. `StreamMemoryTest` covers it; no real link was timed.

Sending a key's newest body ahead of its sequence would need no range at all. But the target would then hold a version beyond its checkpoint, and a
source that was restored meanwhile would not be detected.

Three documents of 20 MiB that are rewritten in turn in one partition still exceed a range. The guarantees state the bound.
