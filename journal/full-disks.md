# Full disks

Only local requests checked the free space, and only the leader's. The other site's stream therefore filled all three nodes of a site, which
died and could not start, and one full node refused a third of the writes.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| How to stop the inbound stream | `isOverloaded`: the waiting frame blocks the link's queue, and with it the acknowledgements that trim this site's backlog | Close the session; the source reopens it every 500 ms |
| How a full follower declines entries | Rejecting them, which makes the leader resend at once | Ignoring them, while it still votes and confirms reads |
| How to survive another program | A threshold alone | A preallocated file, half of it kept for a start, and writes that wait on ENOSPC |

A follower that declines entries never sees the deletes that would free its space, so it resumes when its peers hold less data. The first version
compared the latest sizes, which are up to 3 s old, and a single full node ran out of space in `FullDiskTest`. The condition must now hold for 15 s.

One run with real processes on 1,800 MiB tmpfs volumes: 1.3 GB written at west stopped east with 320 MiB usable on each node. East served reads,
also after restarts and with no byte free, and `verify` found the sites identical after the volumes grew. That build also lowered a full node's
garbage target from 1.5 to 1.02, as the product now does (simulated-engine.md).
