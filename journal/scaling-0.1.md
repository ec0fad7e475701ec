# Measurements of the 0.1 releases on separate machines

[docs/scaling.md](../docs/scaling.md) has the current figures.

Measurements on separate virtual machines. Rates are writes per second per site, with both sites loaded at once. The
figures for 48 nodes predate the pacing of a catch-up and the limit on active requests, and were not repeated.

| Target | Result | Commit |
|---|---|---|
| 300,000 for 10 minutes on 100 million documents, with a node killed at each site | Carried by 2 x 48 nodes, with no promise violated | 5c7db83 |
| The same within the service level: write p99 10 ms, lag p99 100 ms | **Missed:** 130 ms and 223 ms. No run on these machines met it | 5c7db83 |
| 600,000 | Carried by 2 x 48 nodes for 30 s on 8.4 million documents, with a write p99 of 496 ms | 07e1995 |
| 80% of linear from 12 to 48 nodes | **Not shown:** 61-68% between the best runs of each size, but the 48 nodes were probably not saturated | see [Node count](#node-count) |
| 300,000 on 12 nodes | **Missed:** 12 nodes saturate at 269,000. 15 and 18 take the rate, but [a kill or a replay overloads them](#300000-on-12-to-18-nodes) | e5a3f52 |
| Replay 10 million mutations in 30 s under load | 17 and 21 s on 48 nodes. **Missed** on 18: 97% in 33 s, and the rest in about 160 s | 2322266, 5c7db83; e5a3f52 |
| The same in 10 s with writes stopped | About 8 s on 48 nodes, interpolated between runs of 7 and 39 million. **Missed** on 15, with 8 million | 2322266, 5c7db83; e5a3f52 |
| Longest outage at 300,000 that converges in 60 s | At least 134 s on 48 nodes; about 5 minutes by extrapolation | 5c7db83 |
| 1.5 billion documents | Extrapolated from one node's share, with 100-byte bodies | d4fbcb9 |

## Method

Each node has 4 AMD EPYC cores, 16 GiB and 4 shards. There are 1,024 partitions, and every port uses TLS. The link has an
80 ms round trip and is capped at 10 Gbit/s. The clients, one 8-core machine for about every four nodes and at least two,
have no added delay to either site. Processor speed varies between machines by up to a factor of two. Each figure is one run.

[Deploy](../docs/deployment.md) the nodes, then run [`bench`](../docs/bench.md) with the standard workload on each client:

```sh
export TWINSITE_JAVA_OPTIONS='-XX:-UseZGC -XX:+UseG1GC -Xms6g -Xmx6g -Xmn256m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages'
twinsite bench --directory production --rate 300000 --keys 5000000 --locked-keys 50000 --key-prefix a \
  --warmup 60s --duration 5m --threads 1 --batch-interval 10ms \
  --client-count 8 --client-index "$INDEX" --start-at "$START_TIME" --json > "client-$INDEX.json"
twinsite bench merge client-*.json
```

Keep the client's heap fixed: a heap that grows stalls the client for seconds. For saturation, replace `--rate` by a
`--concurrency` of 4,096 for each node of a site.

Latencies include the wait of up to 10 ms for a client's batch, and a request times out after 10 s. Of the offered writes,
2-5% correctly fail their condition. Every run ended with the history check and a full `verify`, which found the sites
identical. None violated P1, P2 or P3. A missed deadline of P4 or P5 is stated with its run.

### The machines' network

It is a tunnel that runs on the nodes' own cores. Under load, the node's process gets 1.4 to 2.5 cores, and the tunnel and
other kernel work about 1.5. A write needs two round trips, and under load the p99 of a single one exceeds the service level:

| Probe, without Twinsite in its path | Idle p50 / p99 | During the 10-minute run (5c7db83), p50 / p99 / maximum |
|---|--:|--:|
| TCP echo within a site | 2.2 / 3.5 ms | 6 / 37 / 1,260 ms |
| `fdatasync` | 0.1 / 0.2 ms | 1 / 7 / 110 ms |

Even at 100 to 1,000 writes/s on 2 x 3 nodes, without client batches, write p99 was 22-25 ms (5c7db83). These runs
therefore cannot show whether a data center network would meet the service level. Twinsite has a tail of its own: on
heavily loaded nodes, young collections paused for 18 ms at the median and 75 ms at p99, every 4 to 7 s.

## Node count

| Nodes per site | Rate | Write p50 / p99, ms | Lag p50 / p99, ms | CPU per write | Indeterminate | Commit |
|--:|--:|--:|--:|--:|--:|---|
| 3 | saturated: 91,000 | 92 / 506 | 181 / 692 | 68 µs | 0 | 37ff2c5 |
| 12 | saturated: 269,000 | 91 / 1,384 | 183 / 3,670 | 99 µs | 6,033 | e5a3f52 |
| 48 | closed loop: 730,000 | 58 / 406 | 120 / 1,262 | 113 µs | 28,660 | 07e1995 |
| 3 | 18,750 | 16 / 43 | 60 / 103 | 249 µs | 0 | e5a3f52 |
| 12 | 75,000 | 23 / 91 | 68 / 186 | 227 µs | 0 | 4a57f9a |
| 21 | 300,000 | 48 / 354 | 107 / 545 | 124 µs | 16,652 | 4a57f9a |
| 24 | 300,000 | 43 / 213 | 99 / 338 | 133 µs | 1,777 | 4a57f9a |
| 48 | 300,000 | 31 / 180 | 76 / 309 | 227 µs | 12,915 | 07e1995 |
| 48 | 600,000 | 51 / 496 | 106 / 528 | 135 µs | 48,317 | 07e1995 |

These runs measured 20 to 40 s, with about 550,000 documents on each node. The saturated 12 nodes had 2.6 million each
and 50,000 locks, and 37 deferred writes missed P4. At saturation the importers fall behind, which lightens the load. The
48-node runs used the `bench` of f81fdc8, and included two machines that stalled for up to 2 s.

Two more runs on the same 3 nodes saturated at 97,000 (6cb136f) and 84,000 (37ff2c5). Each of the three measured from 40 to
70 s after the load began on freshly started nodes, and was 13-23% faster than the run of release 0.1.0 (47866be) before it.

**Linearity.** 730,000 is a lower bound for 48 nodes. That run's `--concurrency` was not recorded, but its latency matches
that of 12 nodes at 16,384, a third of what saturates them. At that concurrency, 12 nodes gave 205,000-216,000 (4a57f9a), and
48 nodes were at 84-89% of linear. Saturated, 12 nodes give 268,000-298,000 (1b5d9ab, e5a3f52), against which 730,000 is 61-68%.

**TLS** cost 11%, 2% and 13% of the saturation rate on three sets of 2 x 3 machines (4a57f9a): 43,000-47,000 with it, and
48,000-50,000 without.

| Nodes per site | 3 (4a57f9a) | 12 (4a57f9a) | 48 (07e1995; idle CPU 5c7db83) |
|---|--:|--:|--:|
| Peer sockets per node, 10 for each other node | 50, computed | 230, computed | 950 |
| Idle CPU of the process, share of a core | 7% | 7% | 11% |
| `GET /v1/status`, including 0.1 s of client start-up | 0.20 s | 0.21 s | 0.19 s |
| 100 conflict records, likewise | 0.18 s | 0.17 s | 0.16 s |

## Thread scheduling

The same 2 x 3 machines, 40 s after the load began on freshly started nodes. The variants alternated, on b0db06f to e5a3f52.
The network tunnel competes for the nodes' cores, and a pinned shard cannot leave the core that the tunnel is using.

| [`pin_shards`](../docs/configuration.md) | Saturation | Write p99 there | Write p99 at 18,750 |
|---|--:|--:|--:|
| `false`, three runs | 78,000-92,000 | 0.4-0.6 s | 43-51 ms |
| `true`, two runs | 68,000-73,000 | 1.0-1.2 s | 43-56 ms |

## Restarts and power loss

2 x 3 nodes at 37ff2c5, with `--keys 250000` and two 6-core clients. A power loss drops unsynced writes and closes no
connection. The two power losses were in one run. Times run from the start of the process until `/ready` answers 200.

| Fault | `--rate` | Ready after | Worst 10 s write p99 | Failed requests | Writes that missed P4 |
|---|--:|--:|--:|--:|--:|
| [Node-by-node restart](../docs/membership.md) of both sites, from release 0.1.0 (47866be) | 18,750 | 5-15 s | 0.4 s | 2,558 | 0 |
| One node without power for 10 s | 18,750 | 21 s | 0.4 s | 4,319 | 0 |
| One site without power for 10 s | 18,750 | 17-18 s | 10 s: timeouts | 359,000 | 336; at most 34 s |
| One node killed, and restarted after 15 s | 78,000 | 32 s | 10 s: timeouts | 449,000 | 408; at most 46 s |

After the site's power loss, every partition served again 28 s after the fault, and the backlog had its usual size after
42 s. Every late write was to a document locked at that site, and was within [P4's bound](../docs/guarantees.md).

**Two nodes cannot carry the load of three near saturation.** At 78,000 the sites acknowledged 74,000 writes/s, 89% of
the saturation rate measured just before. The killed node caught up while the load continued, but requests timed out for
about 50 s from the kill. Write p99 was back under 1 s a minute after the kill. Under overload the P4 count
is [an upper bound](../docs/bench.md): in a repetition on one machine, the writes that it reported had landed in time.

## 300,000 on 12 to 18 nodes

At e5a3f52, with 10.5 million documents, 50,000 locks and importers. **None of these sizes is enough.** The smallest
cluster that has carried this rate through a kill and a replay has 48 nodes per site; no size between 18 and 48 was tried
with faults.

| Nodes per site | Phase | Write p99 in each 10 s | Failed requests | Replication |
|--:|---|--:|--:|---|
| 12 | 60 s without a fault | 0.5-2.0 s | 15,302 | Lag p99 1.1 s |
| 15 | 80 s without a fault | 0.2-10 s, by client | 144,000 | |
| 15 | From the kill of one node per site until the load ended, 5 minutes later | 10 s: timeouts | 1-6% | `status` showed a lag of up to 3 minutes |
| 18 | 60 s without a fault | 0.2-1.3 s | 5,495 | Lag p99 0.3-1.8 s in each 10 s |
| 18 | Link cut for 36 s: 10.5 million mutations buffered | 0.1-0.6 s | 2 | |
| 18 | The first 60 s of their replay | 1.0-4.1 s | 171,000 | 97% replayed in 33 s; the last partitions in about 160 s, which includes the kills below |
| 18 | From the kill of one node per site, 70 s into the replay; restarted after 30 s | 3-10 s | 0.2-1.4% | All replicas had recovered about 60 s after the restart |

The 15-node figures cover six of eight clients, and the 18-node figures seven. Deferred writes that missed P4 numbered 27 on
12 nodes, 3,757 on 15 and 1,252 on 18.

**An overloaded shard can stay overloaded for minutes.** The median write stayed under 0.3 s. But on 15 nodes, one shard of a
restarted node lagged and refused requests until 90 s after the load had stopped; that node refused 33 million. The clients'
retries are the likely cause; `bench` has backed off longer since e07df0c, which was measured only [on 3 nodes](#restarts-and-power-loss). Two `bench` clients ran out of memory there and kept writing, so their
histories were not checked, and the other six reported a missed P5 deadline. The sites drained 30 s after those two were
stopped, when their last locks expired.

With writes stopped, 15 nodes replayed 95% of 8 million mutations each way in 14 s; the overloaded shard's took 68 s, while
its clients still retried. On 18 nodes, about 10 million took at most 32 s, including the release of all locks.

## Ten minutes at 300,000

2 x 48 nodes at 5c7db83 with `-XX:SweeperThreshold=75`, after the two stalling machines had been replaced; 100.8 million
documents, 50,000 locks, and importers at both sites.

| | p50 | p99 | p99.9 | Maximum |
|---|--:|--:|--:|--:|
| Write latency | 35 ms | 130 ms | 377 ms | 2.8 s |
| Replication lag | 81 ms | 223 ms | 399 ms | 3.0 s |

One node per site was killed after 5 minutes. In those 10 s, write p99 was 182 ms, the slowest answered write took 0.9 s,
and the highest lag was 1.6 s. The kills left 3,681 requests indeterminate. The nodes were restarted 90 s later, and had
caught up after 75 s, with another 362. No request was refused.

The run continued through two of the outages below. Its history of 802 million operations had no violation, and `verify`
took 33 s.

## Outages

2 x 48 nodes and 100 million documents. Times run from the heal until the backlog is empty or back to its usual size.

| Writes buffered for | Backlog each way | During the replay | Time | Commit |
|--:|--:|---|--:|---|
| 36 s | 10.4 million | 300,000 | 21 s | 5c7db83 |
| 35 s | 10.2 million | 300,000 | 17 s | 2322266 |
| 24 s | 7.1 million | no writes | 6 s | 2322266 |
| 134 s | 39.4 million | no writes | 25 s | 5c7db83 |

Local writes are unaffected while the link is down. Their latency during a replay on 48 nodes is unknown: the two replays
under load showed a p99 of 4 to 5 s and left 16,602 and 7,176 requests indeterminate, but the clients' heaps were growing.
On 2 x 12 nodes at 75,000, a replay of 2.7 million showed the same tail with such clients, and a worst 10 s p99 of 215 ms with
a fixed heap (a0b222b). [Replication](../docs/replication.md) describes how a replay is paced.

## One node's share of 1.5 billion documents

With 48 nodes, each holds 94 million documents in 64 partitions. The test used 2 x 3 nodes with that much data and that
share of the peak, 18,750, on uniformly chosen keys. **Bodies were 100 bytes, not 1 KB,** to fit the disks, so a far larger
fraction fitted the page cache. The nodes had 2 shards and a 3 GiB heap, and ran d4fbcb9 with the turn pacing of 555c295.
There was one client, without batches.

| | |
|---|--:|
| Write p50 / p99 | 16 / 73 ms |
| Lag p50 / p99 | 61 / 141 ms |
| Memory without the page cache | 7.0 GiB |
| Disk: documents, index and records, WAL | 11, 3.8 and 1.2 GiB |
| Restart after a kill | 19-23 s |
| Rebuild of a wiped node, without load | 265 s |
| `verify` after the rebuild | 28 min |

## Release 0.2.0 on 2 x 12

At 100,000 writes/s per site on 1.3 million documents, through a kill and a restart, writes took 29 ms at p50 and 171 at p99, the lag's p99 was 274 ms, and the kill left 2,089 unknown outcomes.
With 8,192 writes in flight, a site took 160,000 writes/s at 111 µs of CPU each, or 176,000 at 101 µs with `replica_layout` `disjoint`.
