# Leaderships follow capacity

## Problem

At full size, a rack that took its leaderships back caused [129,000 failed requests](full-size-0.3.0.md). A node on a slow host
kept its leaderships through [189,578](production-profile-log-store.md), while its peers were 38% idle. Returns were paced by time
alone, one per 100 ms and leader, which takes about a second for a shard's 11 partitions on 48 nodes. Nothing ever moved a
leadership because of load.

## Design

Each Raft frame carries its shard's delay, operation rate and willingness to take load. [Node health](../docs/health.md#slow-and-cold-nodes)
has the rules. They only start ordinary transfers, so no measurement affects safety.

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| Signal | The wait for the shard's thread: timer lateness plus admission delay | Utilization: at full size a shard slept for 13% of the time at half its peak, because batches shrink to fill the time. CPU time per operation: it misses stolen time, and falls as batches grow. Refusals: they come too late for a ramp |
| Who decides | The leader and its follower, from frames that they exchange anyway | The coordinator: it samples every 10 s, and a new preferred leader is a membership change |
| How much moves | Single partitions, weighted by their operations | All, as for an unhealthy node: at 70% of saturation two peers have no margin for that |
| Thresholds | Relative to the other shard | Absolute ones would keep leaderships from returning on machines that are always late |
| Pace of a return | The receiver declines for a step after each one, and steps add up | The senders' pace alone, which multiplies with their number |

## What failed

**A closed loop looks like one slow node.** With 2,048 requests in flight per site, all of them collect at whichever shard is
slowest for the moment, and the others show a low delay. Cold JVMs on a shared machine moved 21 of 128 leaderships in their
first 20 s that way. A shard that was overloaded within 3 s therefore takes nothing.
