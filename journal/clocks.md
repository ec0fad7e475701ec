# Wrong clocks

## Problem

A hybrid clock that never goes backward keeps a wrong time after the wall clock is corrected. Older writes then beat
newer ones on every key of the partition, for as long as the step was. The first defense ignored a forward step of more
than an hour for 10 s, so that the node could hand over its leaderships. `WrongClockTest` showed it failing for a step of
50 minutes, for a node without a majority to compare with, and for a whole site, where it also purged conflict records.

## Decision

[Rule 8](../docs/replication-rules.md#8-clocks): keep a running time on the monotonic clock, follow a large step only on
the evidence of both sites, and let the hybrid clock return.

`verification/models/replication/check_clocks.py` finds no violation in 6.5 million states, and one for each of nine
shortcuts. Two of them were in the rule as first written:

| Shortcut | Violation | Correction |
|---|---|---|
| Purge whenever both sites' times are past the retention | While both sites are ahead, a tombstone from the future raises `purgeFloor`, which dates every later write of the partition | After a large forward step, a tombstone also waits until the time without that step has passed it, for at most 14 days |
| Date a holder's losers at their capped arrival time | Equal arrival times give two losers one version | In a capped queue, losers take the timestamps directly below the holder's |

## Evidence

The simulator's `ClockCorrection` checks every write that starts 2.5 s after the last fault: its timestamp must be the
true time, unless its document is dated later. Runs with a clock step end with writes to new keys, because an old key's
future version would excuse any timestamp. 2,300 seeds passed. Three mutants:

| Mutant | Failed seeds of 100 | Failed scripted tests |
|---|--:|--:|
| Date writes by the raw wall clock | 24 | 7 |
| The hybrid clock never returns | 6 | 5 |
| No floor limit after a step of both sites | 0 | 2 |

The third needs a tombstone to be purged during a step of both sites, so only the scripted tests guard it.

Seed 647039 showed that the time before the first step is not a safe floor limit. A node restarted just after a correction
and took its peers' running time, which was still 5 minutes ahead. That stayed its limit, so during the next forward step
it purged tombstones from the first. The limit became the lowest time before any step, until the original time returned.

That limit lived in the process, so a start while both sites were ahead hid the step, and a second step to the starting
time looked like a correction. Each partition now replicates the lowest difference between its running time and its
elapsed-time clock, over two periods of 7 days, and a merge passes the limit to an emptied site. This needs no detection of
steps. Downtime and the correction of a backward step look like forward steps, and delay purges only by their excess over
the retention. A timer that restarts at each step was rejected, because weekly restarts would never let it end.
Seeds 402 and 1414 stepped both sites before a partition's first periodic check, so a leader also records the time at once.

## Rejected without building

| Option | Why not |
|---|---|
| Follow as soon as both sites' samples agree | Announcements that waited during a pause agree on a time in the past. The node's own clock must agree too, or the agreement must last 10 s |
| Cap a future verdict floor at the present | A purged loser would no longer be reported as unknown. It gets a floor for its key |
| Count future versions with an index | A version becomes a future one only when the clock returns, so a scan is needed anyway |

## Limits

A time that both sites have held for two periods, or since their first boot, counts as true, so a future tombstone can
still be purged. A purged key cannot be told from a new one, and P2 forbids a lower version, so documents created afterwards
are dated in the future. Existing documents are not: `purgeFloor` applies only to absent keys. Before cluster version 2 the
limit lasts for one leadership. A site that
recovers while its running time is ahead answers `unknown` for replaced writes until that time.

## The scan for future versions was not paced

An upgraded partition has no limit for its versions, so its first leader scans it. On the production profile all three
first starts after an upgrade had a write p99 of 640-760 ms and about 2,700 failed requests, with 1.3-2.4 page reads per
write on the read-ahead threads. The first guess was an importer that had fallen out of the change ring; a restart on
the same data did not show it. The background queue limits a shard's time, not its disk reads, so the scan now has a rate.
