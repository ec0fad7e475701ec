# The smallest cluster for 300,000 writes per second

**Question, written before the run.** How few four-core nodes carry 300,000 writes/s per site through one node's failure and return? The aim is 2 x 12.
[The full size](full-size-0.4.0.md) saturated its clients before its nodes, so it gives only a bound of about 24. One 32-core machine has a third of the cores of 2 x 12 nodes,
and its nodes share one disk. The run starts with 2 x 12, and adds nodes only if that fails.

**Answer: 2 x 24. The aim is missed.** 0.3.0 needed 48.

## Method

d116b1fd on the machines of the full-size run, with TLS, 1,024 partitions, an 80 ms round trip and 34 million documents per site, which fit the page cache. Sixteen four-core
clients with one thread each ran the standard workload with importers and `--skip-verify`, and sent every 5 ms. Each figure is one run. Both sizes together took 73 core-hours.

| | 2 x 12, three shards, 32,768 writes in flight per site, 30 s | 2 x 24, two shards, 300,000 offered per site, 300 s with two faults |
|---|--:|--:|
| Acknowledged writes/s per site, without failed conditions | **188,000** | 290,500 |
| Write p50 / p99, ms | 94 / 1,565 | 54 / 385 |
| Floor p50 / p99, ms | 13 / 145 | 13 / 83 |
| Lag p50 / p99, ms | 184 / 1,810 | 114 / 481 |
| CPU per write, µs: all; shards | 118; 84 | 125; 89 |
| Packets; disk KB per write | 0.49; 5.7 | 0.67; 4.1 |
| Share of the four cores: the node; outside it, mostly the tunnel; withheld by the host; idle | 47; 24; 16; 13% | 39; 23; 15; 23% |
| Violations | 0 | 0 |

| Fault on 2 x 24 | Unknown outcomes at the fault | Opened / caught up / leading after its start, s | Failed requests at its return |
|---|--:|--:|--:|
| A node is killed, and returns after 180 s | 3,862 | 9 / 53 / 55 | 0 |
| A node loses power and its unsynced writes, and returns after 60 s | 10,994 | 7 / 31 / 43 | 0 |

In one further window, without an injected fault, 551 requests were refused and 101 had unknown outcomes. Three nodes of one site logged syncs of 0.5 to 0.8 s then.

## What stands in the way of 2 x 12

- **CPU per write.** 600,000 writes/s at 118 µs need 71 cores. A node gets 1.9 of its 4 here, or 45 in all. With whole cores and a real network card, 12 nodes would run at 74%; that is computed, not measured.
- 18 nodes extrapolate to 282,000 without a failure. 21 would have 8% to spare after one failure, and were not tried.
- A first saturation run with 2,048 writes in flight measured only the round trips: 50,000 per site, at 328 µs per write. The cost per write falls threefold with load, so CPU use at a low rate says little about the headroom.
- Shards logged 1,024 handovers for overload in 7 minutes on 2 x 24, on almost every node.
