# Replays, large documents and the stream's admission

## Problem

In release 0.3.0 a replay started seconds after the heal, had a long tail, and delayed the other direction by 2 to 9 s. Documents of 200 KB
reached a sixth of the bytes per second of 64 KB ones, and their lag grew by 1 s per second. An inbound message passed seven budget, window and
pacer classes. Both cases were repeated on the new data path first, and both remained.

Unless stated otherwise, each figure is one run on 2 x 3 nodes with 12 cores and one disk, which other work shared at a load average of 50 to 100.

## The start

| Cause | Change | Its own effect |
|---|---|---|
| After a cut that drops packets, a dial waits for the kernel's next SYN, then for its timeout and the redial interval | `LinkProbe` opens a connection ten times a second while the site is unreachable, and its success restarts the dials | From the heal to the first mutation, with packets dropped in a network namespace: 0.8, 1.7, 2.5 and 3.5 s before, with the next two causes too; 0.44 to 0.67 s after |
| A lost frame shows only with the next heartbeat, up to 500 ms later | A new connection sends one at once | `FlowControlTest.resumesAtOnceAfterReconnection` |
| The window doubles from 32 KiB | It quadruples up to its initial size while there is no queue | Two round trips, by count. Quadrupling up to 1 MiB overfilled a slow path in `FlowControlTest` |

A shorter connect timeout would never reach a site whose round trip exceeds it, and overlapping all dials would send 1,000 SYNs per second and node.
A cut of under 12 s keeps its connections, and still waits for TCP's retransmission.

## The rate and the tail

The [window of a catch-up](catch-up-pacing.md) shrank whenever a commit took 10 ms more than twice the fastest. Other load causes that too, so on a busy
node the window stayed at one batch. That is our reading of the tail at full size; `FlowControlTest.replaysBacklogQuicklyWhileOtherLoadSlowsCommits`
covers it. The limit is now the bytes that the backlog has committed in the last 10 ms, and at least 192 KiB.

| Replay of 1.35 million each way, beside 10,000 writes/s per site | Seconds | Disk GB | Write p50 and p99, ms |
|---|--:|--:|--:|
| Release 0.3.0 | 11.3 | 10.1 | 12; 79 |
| The new data path with the old window | 8.1 | 6.7 | 11; 51 |
| The new limit, at 20 ms; a second replay | 7.9; 5.6 | 7.0; 5.7 | 35; 84 and 29; 79 |
| At 10 ms, and log files without zeros; a second replay | 5.4; 4.4 | 4.6; 3.9 | 20; 62 and 18; 45 |

**The wrong guess** was that the window limited this test. The disk did, and a longer queue only delayed local writes. A log that grows
fills each new file with zeros first, which doubles its bytes. `SegmentSet` now only allocates the file while the zeros would take over a quarter of the
time that fills one. Each sync then needs a commit of the file system's journal, which is small beside such large writes.

## The other direction

Its acknowledgements arrived on the same link as the backlog, and waited behind it. Its writes were readable long before `status` said so. Acknowledgements and
heartbeats now take effect on arrival. Beside a one-way backlog, the other lag was 1.2 to 2.3 s in 0.3.0, 0.5 s on the new data path, and 0.15 to 0.2 s afterwards.

## Large documents

The cliff was compression: per stored byte, 64 KB and 200 KB cost the same. Bodies above 128 KiB are now compressed in blocks, during their wait in
`LargeWriteQueue`. Reads and edits reserve memory by the stored size, and the index has no spare bit for the raw one, so a body is padded to a quarter of its size.

| JSON, at saturation for 10 to 15 s | MB/s | Highest lag, s | Disk bytes per byte |
|---|--:|--:|--:|
| 64 KB, before | 450 | 0.25 | 3.2 |
| 200 KB, before | 93 | 12.8 | 13.5 |
| 64 KB | 329 | 0.3 | 3.0 |
| 200 KB | 423 | 0.2 | 2.2 |
| 1 MB | 238 | 0.2 | 2.0 |
| 20 MB | 118 | 0.2 | 3.7 |

From 256 KiB, writes [pause for small ones](large-bodies.md), hence the lower rates. An entry above 511 KiB is still written twice.

Incompressible bodies showed a second cause. Large messages waited from 64 MiB of unflushed data, the outbound backlog included, while clients continued to 96 MiB.

| 200 KB of random bytes; each row includes the previous | MB/s | Highest lag, s |
|---|--:|--:|
| Compression only | 85 | 6.5, rising |
| Local writes above 16 KiB wait at the same point, and the backlog does not count toward it | 99 | 2.5 |
| A stream keeps the guaranteed rate that it could not use while the engine was behind | 108 | 1.2 |
| Log files without zeros | 150 | 1.5 |

Releasing that arrear at once caused turns of 125 ms, so it becomes available at twice the guaranteed rate.

## The same keys at both sites

With 1,000 shared keys at saturation, on a machine without other work, a write cost 164 and 145 µs of CPU time while both sites still wrote. That is over twice the cost with
separate keys. RocksDB's flushes and the garbage collector took most of a loser's time, and resolving it about 4%.

The site that falls behind first has its engine filled by the other's losers, within the guaranteed rate. Its own clients then stall, the other site writes alone at full speed, and
the lag grew to 44 s. A control that runs afterwards still pays for that backlog, so a ratio from alternating rounds looks too good: it was 0.9.

The streams now [stop before the engine's last room](inbound-share.md).

## Classes

`MessageAdmission` replaces `InboundPacer`, `CatchUpWindow` and `CommitBudget`. `AssemblyBudget` and `SendBudget` became children of `shard/stream` in the
[memory tree](resource-model.md). `CongestionWindow` and `BandwidthLimiter` protect the path, and remain, as does `FollowerPriority`.

## Not done

- A flush still spills the backlog that is in flight. Omitting what a later entry has trimmed would make a stored state differ from that of its applied index, which
  salvage and range repair compare. It costs about 1 µs per small write, and a third of the disk bytes of incompressible large ones.
- Elision also starts when the target is the bottleneck. If most writes then lose, each costs the target a second row and a later fetch.
