# Balancing leaders by load

## Problem

Leaders do about 70% of a write's work, and the planner evened out only their number. With Zipf 0.99 over 100,000 keys, the
busiest of 12 nodes leads 1.6 to 1.9 times the mean load.

## Design

A partition's load is its requests plus its mutations from the other site, per second. Log entries would understate a hot
partition, because it batches them. Body sizes, the machines' speeds and the load of single shards are not considered.

The coordinator samples the load every 10 s, and keeps six samples. It discards them when a leader changes, and takes none
while a partition lacks its preferred leader, so it never works against a drain or an unhealthy node. Leader counts are
evened out only after replicas have moved; otherwise a new coordinator would undo its predecessor's work.

## Hysteresis

Each variant ran for 35 minutes on the model of `PlacementCoordinatorTest`, with that skew and 20% of noise per partition.

| Variant | Result |
|---|---|
| Move from nodes above 1.2 times the mean in every sample | 22 further moves after the first five minutes. Log-normal noise without any skew caused 5 in an hour |
| Raise the threshold by the samples' standard deviation; then balance all nodes, by moves that improve every sample | No move without skew. But noise hid good moves until later: up to 12 plans per run |
| **Plan on the samples' mean, and execute only a plan that relieves an overloaded node by 15% of the mean** | One plan in each of 12 runs on 12 and 48 nodes |

The busiest node's load as a multiple of the mean, over three seeds:

| Nodes | Layout | Before | After | Leaderships moved |
|--:|---|--:|--:|--:|
| 3 | | 1.00-1.07 | the same | 0 |
| 12 | disjoint | 1.63-1.70 | 1.06-1.26 | 31-66 |
| 12 | overlapping | 1.82-1.88 | 1.05-1.10 | 65-78 |
| 48 | either | 4.4-4.7 | 3.8 | 69-134 |

On 48 nodes the hottest partition alone is 3.8 times the mean, and ends as its node's only leadership.
