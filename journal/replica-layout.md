# Overlapping replica sets

## Problem

With disjoint triples, a killed node's two partners went from 85 to 134 and 122 leaderships on 12 nodes, and nine nodes
took none. Skewed load could not leave a triple either.

## Comparison

In the overlapping layout each node is in three replica sets and has six peers. The figures are from
the simulator (`experiments/replica-layouts/LayoutComparison.java`), with 1,024 partitions and 2 shards. Its turns last
up to 1 ms and cost no CPU, so the frame counts compare the layouts and predict no machine's rate.

| | Disjoint | Overlapping |
|---|--:|--:|
| Nodes that take a killed node's leaderships | 2 | 6 |
| Most leaderships afterwards, 12 nodes (85 before) | 134 | 106 |
| The same, 48 nodes (21 before) | 32 | 27 |
| Frames within the sites per write, 12 nodes, at 500 writes/s per node | 4.68 | 6.99 |
| The same at 6,250 | 0.88 | 1.91 |
| Chance that two random failures pause a partition, 12 nodes | 18% (12 of 66 pairs) | 55% (36) |
| The same, 48 nodes | 4.3% (48 of 1,128) | 12.8% (144) |
| Partitions that then pause, 12 nodes; 48 nodes | 256; 64 | 85; 21 |
| Chance that three random lost disks hold a whole partition, 48 nodes | 0.09% (16 of 17,296) | 0.28% (48) |

The expected number of paused partitions is equal: overlapping sets pause a third as many, three times as often. Failures
within one rack pause nothing in either layout.

On 2 x 12 four-core machines with 1.3 million Zipf keys, one run each. A node was killed at 100,000 writes/s per site and
started again after 28 s. During the disjoint run, two other nodes led nothing because of [a wrong health margin](node-health.md).

| | Disjoint | Overlapping |
|---|--:|--:|
| Most leaderships on a node that took over (85 before) | 131 | 104 |
| Write p99 in ms: before the kill; from 5 s after it; after the restart | 121; 125; 165 | 322; 137; 157 |
| Leaderships back after | 27.5 s | 25.5 s |
| CPU µs per write at that rate | 162 | 168 |
| Saturation per site; CPU µs and packets per write there | 176,000; 101; 0.69 | 160,000; 111; 1.02 |

The 322 ms includes a few seconds in which some writes took up to 9 s; we did not find the cause. At 60% of saturation neither
layout had a tail from the failure, so this run shows overlapping's cost and not its gain. Rebuild times were not compared.

Single failures are far more frequent than double ones, so new clusters overlap. `replica_layout` selects either.

## Construction

Every boot recomputes the first placement, so the layout is recorded in `initial_replica_layout`, and a test pins both
results. The sets are filled by rack, and then a search swaps nodes until few pairs repeat. Taking only improving swaps
left a repeated pair at 12 nodes in 4 racks; also taking neutral ones removed it.

The planner lets two nodes share at most 40% of the mean replica count. With that limit it copied 336 replicas of a new
6-node site, where three racks allow only four peers, so the limit is 70% below nine nodes.

Converting a disjoint site is a greedy process, and ends with more peers than a new site has:

| Nodes, racks | Replicas copied, of 3,072 | Peers per node |
|---|--:|--:|
| 12, 3 | 976 | 7-8 |
| 12, 12 | 1,024 | 11 |
| 48, 3 | 1,096 | 6-13 |
| 48, 8 | 932 | 4-16 |

It copies a third of the data, so an upgrade does not start it.
