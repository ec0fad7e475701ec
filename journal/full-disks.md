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
also after restarts and with no byte free, and `verify` found the sites identical after the volumes grew. `FullDiskIT` repeats this.

## Handshakes

Closing the session also refused its handshake, so an idle stream to a full site never opened, and neither site could detect that the other was
empty or restored. Answering every handshake would make the source resend its window every 20 ms. A full partition now refuses only the source
whose mutations it has refused.

## Two full sites

Each site's backlog is trimmed only when the other takes it, so two full sites waited for each other. Delivering a backlog frees about as much at the
source as it takes at the target. The sum of the free space therefore stays near two reserves, and at least one site is above half a reserve. A site
with an overdue backlog takes the stream down to that level.

| Option | Result |
|---|---|
| A credit for each trimmed byte | Not built: RocksDB frees trimmed bytes later, and a shard trims for more replicas than it leads |
| Share the reserve while the own backlog is overdue | The site that drained first stopped. `BothSitesFullTest` kept 35 mutations of one partition |
| Share it until the site has room again | Chosen. Real processes on 2,400 MiB volumes exchanged about 700 MB each way in 40 s instead of 95 s (one run each), and kept about 300 MiB free |
| Also force WAL compaction on a full node | Changed the free space of one simulated node in six; dropped |

The simulated reserve is 1 MiB, so that test scales down the link, a follower's window and snapshot chunks. With the defaults, one turn delivers more
than the reserve, and flushes wait for space indefinitely.

Two sites that both start below half the reserve exchange nothing. That is a margin, not physics: the lower half covers
the writes that a node may hold unflushed, and a flush that finds no space cannot commit the trims that would free some.
Deletes at one site restart both. With a link of one reserve per second, that test ended in such a flush in one of two
runs; with an eighth of it, in none of 12. A site that had just risen above half the reserve took more
than the rest before its next measurements showed that, and 7 of 12 seeds exhausted a disk. These attempts preceded the
[fix](bugs/inbound-stream-exhausted-disk.md):

| Attempt | Result |
|---|---|
| Admit 1/256 of the reserve per measurement, while the quorum is full | No exhausted disk in that test, but in 2 of 8 seeds of another: the queued frames arrive at once when the site has just enough room |
| The same below twice the reserve | None of 16 seeds exhausted a disk, but sites that are full of new documents then failed to drain in 1 of 9 runs |
| Also share the reserve up to that level | 4 of 16 seeds still ended with the other site full of puts whose deletes follow |

## Refusals at the other site

While east was full, west refused 434 of 7,000 puts of 200 KB as overloaded; with room at east it refused none. An unshipped write counted twice
toward the 96 MiB that a shard may leave unflushed, as a document and as backlog: with flushes stalled, the simulator admitted 24 writes instead
of 45. Documents and backlog now each have that limit, and the reserve grew from 256 to 384 MiB per shard to cover both. A backlog still has to be
written, so a site whose disks are saturated takes fewer writes during an outage.

In three alternating pairs of that run, on an overloaded machine, the old limit refused 0, 15 and 0 puts, and the new one none.
