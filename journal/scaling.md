# Scaling on separate machines

[docs/scaling.md](../docs/scaling.md) has the results and the machines. This entry records what was tried. Every figure
is one run, and the variants were not alternated unless a section says so.

## Second-long tails that came from the load generator

At 10,000 writes/s per site on 2 x 3 nodes the write p99 was 1.6 s, with a third of each node's CPU idle.

- Wrong guess: the engine's flush delays the WAL's `fdatasync`. A probe on each machine showed a p99 of 5 ms.
- Wrong guess: garbage collection on the nodes. The pauses were 4 to 28 ms.
- Wrong guess: too many packets. Turns of 2 ms and client batches of 2 ms halved them, and p99 went from 1.7 to 1.6 s.

The nodes' own lag never passed 200 ms, while the client spent twice as much time in the kernel as in user mode. Its ZGC
heap was growing, and the first touch of a page is slow on these virtual machines.

| Client heap | Write p99 |
|---|--:|
| ZGC, growing | 1,606 ms |
| ZGC, `-Xms2g -XX:SoftMaxHeapSize=2g -XX:+AlwaysPreTouch` | 50 ms |
| G1, `-Xms2g -Xmn256m -XX:+AlwaysPreTouch`, huge pages | 47 ms |

Three probes on every machine, 50 times a second, were the most useful tool: a TCP echo, an `fdatasync` and a timer.
They separate the machines' stalls from the product's, and they should have run from the first minute.

## The same mistake again: a replay that seemed to stall local writes

Every replay under load showed a write p99 of 4 to 5.6 s. We blamed the target's shard threads, and gave local writes
priority (4a57f9a) and then paced inbound mutations (5863788). The figure stayed, although the indeterminate requests
disappeared.

Two details did not fit: reads were as slow as writes, and the tail outlasted the backlog. CPU samples of every machine,
2 s apart, then showed a client that sent nothing while all its 8 cores were in the kernel, and a node two-thirds idle.
The client's resident memory went from 2.3 to 11-15 GB in 10 s.

- Wrong guess: the importers in the client buffer the replay. Their queue is bounded, and the heap held 65 MB after a
  collection.

The cause was the last row of the table above. A replay multiplies the change feed's rate, so a young generation of 256 MiB
is collected often; G1 answers by growing the heap; and `AlwaysPreTouch` touches each new gigabyte inside a pause.

| 2 x 12 nodes, worst 10 s write p99 | Heap from 2 GiB upward (1b5d9ab) | Heap fixed at 6 GiB (a0b222b) |
|---|--:|--:|
| Replay of 2.7 million under 75,000 per site | 5,571 ms | 215 ms |
| 150,000 per site on freshly started nodes, without a ramp | 6,619 ms | 485 ms |

The probes could not see this, because they run in their own process. The client's collector log would have.

## Saturation that was a limit on concurrency

2 x 12 nodes "saturated" at 205,000 to 216,000 per site with `--concurrency 16384`, and their CPUs were 86% busy, which
seemed to confirm it. But the cost of a write falls as batches grow, so busy CPUs did not mean that no capacity was left.

| `--concurrency`, same machines (1b5d9ab) | Writes/s per site | Write p50 | CPU per write | Idle CPU |
|--:|--:|--:|--:|--:|
| 16,384 | 213,000 | 50 ms | 112 µs | 14% |
| 49,152 | 298,000 | 103 ms | 79 µs | 12% |

Part of the gain is lost work: an importer keeps 1,024 imports active, so the doubled latency took the imports per write
from 0.50 to 0.29.

A profile of one node at 213,000 was flat. Shard threads had 74% of the process's samples, segment compaction 8%, the WAL 5%
and the engine's flush 4%. The largest items were zstd at 10%, socket calls at 7% and file writes at 6%; the AES-GCM
intrinsic had 1%. Nothing in it grows with the node count, so we changed nothing.

## Snapshots beyond saturation

At saturation, `status` showed about 21 recovering replicas on two nodes of one replica set at once. That is one shard's
share, and it once appeared 12 s after the load began, which equals a peer connection's silence timeout.

- Wrong guess: a connection between two shards hangs until that timeout. In another run with the same symptom, the
  kernel's socket tables were sampled every second, and no peer connection closed.

Instead, all four connections from one of these nodes to the other had 2 to 4 MB in their send queues for most of a minute,
while the receive queues stayed under 0.5 MB: the tunnel between the two was the limit. In an earlier run one of the two
had lost a quarter of its CPU time to the hypervisor. The other follower completes the quorum, so nothing slows the leader,
and the slow follower falls out of a 1 GiB log. It caught up by snapshot each time. Slowing the leader instead would let
one bad machine limit its whole replica set, so this stays.

## Packets

The machines' network is a tunnel in user space. Under load, what runs outside the node's process takes about 1.5 of the
4 cores at 10,000 packets/s sent.

| 2 x 12 nodes | Saturation per site | Packets/s per node at 50,000 per site | Write p99 there |
|---|--:|--:|--:|
| 2 shards, G1, no pacing | 103,000 | | |
| 2 shards, G1, turns of 2 ms, client batches of 2-4 ms | 132,000 | 7,000 | 58 ms |
| 4 shards, parallel collector, turns of 0.7 ms | 158,000 | 11,000 | 91 ms |

The first two saturation runs still had the slow client, so their order is uncertain. Longer turns suit this network,
but no setting reached 10 ms on it and they would add latency on an ordinary one, so the interval stayed a constant.

Two changes to the tools came from the arithmetic for 96 nodes and 24 clients, and were not measured apart:

- `bench --batch-interval`. A client with 96 connections sends about 300 requests/s on each, so each took a packet.
- An importer's share is a contiguous range of partitions. Every 24th partition would have meant 86 feed responses per
  client, each with one partition; a range needs about 6.

## What grew with the size

- **`verify` kept three nodes of a site busy.** It scanned 128 consecutive partitions at once, and consecutive partitions
  share a replica set. 4.4 million documents took 30 s on 2 x 12 nodes. With a random order, 2.1 million took 2 s; that
  run also had 4 shards and freshly written data. 100 million on 2 x 48 nodes take 33 s.
- **A full collection about three minutes after the start**, with the cause `CodeCache GC Threshold`: 189 ms on one node
  and 1.1 s on another. `-XX:SweeperThreshold=75` postpones it until the code cache is much fuller.
- **`status` showed no recovering replica while a wiped node was rebuilt.** With small data the interval is too short to
  notice; with 94 million documents it was 265 s. Commit 5c7db83 counts a replica until its data has arrived.
- **Among 96 machines, some are bad.** Two lost nearly half of their CPU time to the hypervisor, and answered a TCP echo
  up to 2.3 s late. The runs that included them had indeterminate writes. They were replaced before the long run.

## Scheduling that had been tuned on one machine

Thread priorities and pinned shards lowered the tail on one machine, where each node had CPUs to itself. On 2 x 3 separate
machines, alternated with the commit before them, they cost a third of the throughput. Each run started fresh nodes and
measured from 40 to 70 s at `--concurrency 12288`.

| Variant | Writes/s per site | Write p99 | Write p99 at 18,750 |
|---|--:|--:|--:|
| 0e7b6f4, no policy | 71,000 / 74,000 / 74,000 | 1.2 / 0.8 / 0.8 s | 68 / 70 / 58 ms |
| 3e2c8c2: pinned, C2 at nice 10 after its warm-up | 45,000 / 42,000 / 51,000 | 2.2 / 2.6 / 2.3 s | 92 / 124 / 79 ms |
| b0db06f, pinned, C2 at normal priority | 68,000 / 73,000 | 1.2 / 1.0 s | 56 / 43 ms |
| The same, not pinned (e5a3f52) | 78,000 / 90,000 / 92,000 | 0.6 / 0.4 / 0.4 s | 51 / 46 / 43 ms |

The last two rows alternated with each other, but ran after the first two, and the machines seemed to get faster.

- Wrong guess: the first slow run was due to cold machines. One 300 s run that switched between the parts of the policy
  every 20 s supported that: 71,000 with none (after its first 20 s), 70,000 pinned, 76,000 with priorities, 74,000 with
  short slices and 71,000 with all. But the compiler had its normal priority for 60% of that run, and what it compiles stays
  compiled. Switching within a run cannot measure a setting whose effect lasts.

The policy lowered C2's priority after 40 s of `getTotalCompilationTime`, which counts elapsed time and not CPU time. On a
saturated node that counter read 77 to 172 s when C2 had run for 23 to 27 s, so the threshold passed early in the warm-up.
The compiler now keeps its priority. Pinning became `pin_shards`, off by default; `up --node-cpus` turns it on.

## The smallest cluster for 300,000 was not found

We expected 15 nodes, at 90% of the saturation rate per node, or 18, at 75%. Both took the rate and then failed in the same
way, 15 after a kill and 18 after a replay: up to 6% of the requests failed for minutes, with a normal median.

On 15 nodes we looked inside. Every lagging partition belonged to one shard of one replica set, and was led by the node
that had been killed and restarted. Just after the load had stopped, that shard's thread used twice the CPU of any other,
and two of three stack samples were serializing the JSON of a refusal; over its lifetime, however, it had used no more than
the others. The node had refused 33 million requests, with up to 5 MB unread on a client's
socket. About 9 of its partitions on each of the three nodes stayed in recovery, and its disk held 8 GiB more than its
peers'. The timeouts had begun before the restart. All of it ended 90 s after the load, when the last retries had timed out.

Our explanation, which no experiment has confirmed: one shard has several clients' hottest keys and falls behind; `bench`
then resends each refused request, body included, every 200 ms for 10 s, or 60 s on a locked key; and refusing those takes
the thread's time. With 8 clients each hot key is three times as hot as it was with the 24 of the 48-node runs.

`bench` had a defect of its own here. A request that timed out stayed in its connection's send buffer, which had no limit.
Two clients ran out of direct memory and went on locking and writing slowly. The other six waited 60 s for a cluster without
deferred writes, and reported a P5 violation. The status log shows an empty backlog as soon as the two were killed, and no
deferred write 30 s later.

Two mistakes of method: the steady phase on 15 nodes began after 40 s of warm-up, which was too short; and the 18-node
cluster was released before we saw that one client's files had not been copied. They held its report and the status log,
so the replay with writes stopped has only an upper bound.

## P4 and a site's power loss

`bench` prints three examples of each violation. To attribute all of them, the fault runs used a client that printed every
one, and kept the site power losses in a run of their own. The run without them had no late write. An earlier run at c800f1a
had a late write before its outage, with an older P4 checker; it was never explained, and has not recurred.

## Release 0.1.0 against the write-back cache and the lower compiler priority

2 x 3 machines, alternating, on freshly started nodes; measured from 40 to 70 s at `--concurrency 12288`.

| Build | Writes/s per site | Write p99 | CPU per write |
|---|--:|--:|--:|
| 47866be | 84,000 / 74,000 / 74,000 | 389 / 754 / 721 ms | 81 / 84 / 85 µs |
| 6cb136f, then 37ff2c5 twice | 97,000 / 91,000 / 84,000 | 416 / 506 / 602 ms | 67 / 68 / 73 µs |

The earlier loss of a third did not recur, although C2 now falls to nice 6 after 20 s of its own CPU time. The changes were
not measured apart. Both builds got slower over the series. One run of each left 2,500 to 2,900 writes indeterminate in
its warm-up.

## A restarted node led before it had replayed its log

A rolling upgrade from 47866be to 6cb136f at 18,750 lost nothing, but 17 writes missed P4. When `west-1` got its
leaderships back, up to 177 partitions stopped serving. They returned a few per second, the last after 32 s, and
`ok-to-stop` had meanwhile allowed the next restart.

The cause was found by reading the code; the applied indexes were not sampled. A restarted replica applies its log from the
engine's last flush, and that replay shared the limit on a catch-up's read-back rate (49f1603, also in the release). An
uncompiled node is saturated, so the limit falls to 192 KiB per tick, and once the entry cache is full the new entries must
be read back too. Leadership transfers, `/ready` and `ok-to-stop` looked only at the log, which was complete. A new leader
serves nothing until it has applied all of it.

37ff2c5 gives the replay fixed budgets, one for led groups and one for the others. A replaying shard clears the eligibility
bit in its frames, so that nothing is transferred to it, and its replicas count as recovering. It keeps the leaderships that
it has: after a site's power loss every node replays, and handing them over would move them all to the first that finishes.
The three parts were not measured apart, and each cell is one run on the same machines.

| | 6cb136f | 37ff2c5 |
|---|--:|--:|
| Rolling upgrade: longest write | 10 s: timeout | 1.6 s |
| Failed requests | 14,790 | 2,558 |
| Writes that missed P4; longest delay | 17; 29 s | 0; 1.2 s |
| Start until `/ready` | 11-22 s | 5-15 s |
| Power loss of `west-1`: worst 10 s write p99 | 5.7 s | 0.4 s |
| Writes that missed P4 | 2 | 0 |
| Start until `/ready` | 16 s, before the replay had ended | 21 s |

The run at 6cb136f also cut the power of `east-2`, with a worst p99 of 0.3 s.

Of the 336 late writes after the power loss of `east`, 292 were replicated. Another 30 were local and took 10 to 13 s, which
matches the extension of their locks. The last 14 were local, were sent in the first 2 s in which the nodes accepted
requests, and took 14 to 34 s; they landed behind the *next* lock, as far as we can infer. That run logged no grants or
deferrals, and the delay has not been reproduced, so what follows comes from reading 6cb136f and from the 14 durations.

| Candidate | Finding |
|---|---|
| The earlier lock's extension | It explains 10 to 13 s, not 34 s, and would not select the writes of the first 2 s |
| A slow drain | It would have delayed the other writes of those queues too |
| Redirects and retries | `bench` restarts a write's timer at each attempt, so the delay lies within one attempt |
| A later lock overtook the write | Fits. A lock is held for up to 30 s, so 34 s means that the write waited about 4 s before the grant |

`bench` assumes that a write reaches the partition before any lock request that was sent later. That holds on one
connection only. After the power loss a client still had the old map, so it sent the write to the preferred leader. At
6cb136f that node first loaded the document, and only then checked whether it led; with a cold cache and a replay on the
same disk, up to 4,096 such loads could be waiting. Meanwhile the client learned of the elected leader, and its holder took the next
lock there. Leadership then returned to the preferred node, which did not yet wait for the end of its replay. So the write
was not redirected, which would have restarted its timer, but queued behind the new lock.

If so, the queue kept P4, counted from the write's arrival at the leader, and the fault was the wait before it. Both
conditions are gone: a node that does not lead refuses without a load (5b81496), and a replaying node takes over no
leadership (37ff2c5). A write can still wait in the socket of a stalled node that later leads.

## Left open

- Overload of one shard does not end while clients retry; see above. To try: a refusal without JSON, and reading no more
  from a connection whose shard is full. The limit on a catch-up's read-back rate (49f1603) and the longer backoff in the
  tools (e07df0c) have run on separate machines only with 2 x 3 nodes, where the overload ended once the node had returned.
- The cause of the 14 local writes that landed 14 to 34 s late after a site's power loss is inferred, not reproduced. That
  fault has not been repeated on separate machines.
- Full collections of 327 and 556 ms occurred at 78,000 on 2 x 3 nodes; the second moved about 180 leaderships.
- Under that overload, nodes had full collections of 150 to 730 ms, beside an election timeout of 500 ms.
- 48 nodes have not been saturated, or measured with a fixed client heap.
- Freshly started nodes that get half their saturation rate without a ramp hold a few elections in the first 10 s, which
  leave 3,000 to 4,000 requests indeterminate on 2 x 12 nodes. Before ff32454, warm-ups at the same rate per node left
  210,000 on 2 x 24.
- A run with a 270 s outage was abandoned because the link was cut too late, so the 60 s bound is extrapolated.
- `verify` compares 55,000 documents/s per replica set when they do not fit in memory. Its progress bar counts finished
  partitions, so with 64 partitions it showed 0% for most of 28 minutes.
