# Repairing one damaged record

## Problem

In d129887 any checksum failure stopped the node and quarantined its directory. The rebuild read all of the next node's
data and so tripped its latent error: one flipped bit on each of three nodes stopped a whole site.

## Options

| Option | Verdict |
|---|---|
| Mark the replica damaged and send it a snapshot | Kept as the fallback. Alone it fails when every replica of a partition has one bad record, since an export must be whole, and it moves about 1.5 million documents to mend one |
| The leader logs the good copy as a new entry | Needs a quorum and a leader that holds or fetches the copy, and a new effect. A follower's damage would still need a request to the leader. Not built |
| Store a "lost body" marker, so that scans and snapshots pass | Every reader of content would have to know the marker, and one that did not would stream it to the other site. Not built. At first a lost document then blocked its partition's snapshots, which the independent check showed as a replaced disk that never refilled. A snapshot now carries the key, and the receiver stores a record with a wrong checksum, so no reader needs a new case |
| Each replica fetches a copy by itself, outside Raft | Chosen. Applied state is a function of the log, so a copy of the same identity changes nothing that Raft knows of |

## Identity

The plan was "key and change sequence". That fails for a damaged record head, which holds both. The index still has the
key's position and fingerprint, and every write moves the entry. So a record that is unchanged at applied indexes a and b
equals any replica's record at an index between them. A copy from a replica that is ahead waits until this one catches
up; one from a replica that is behind is refused. The change sequence would not have sufficed anyway: a lost conflict
changes the vector without it.

A body needs only (key, version), which also holds across sites. Between sites it travels uncompressed, because
the dictionary may be missing here. A restored site can issue a version twice, so the other site is asked last.

## Meeting damage in the middle of an operation

A check before every request would add a read to the write path. Instead every operation already reads before its first
effect, so the leader catches the exception and repeats the request. Two did not: a lock grant read the body after it had
set the token, and a drain had removed its queue entry. The first now reads first, and the second checks once per batch.
The replicator needed nothing new: a damaged document answers its metadata read as locked, and the write is deferred.

A near miss: retrying a query in `LocalReplicas` would have skipped a partition silently, because the task had already
advanced its iterator. A partition now leaves the queue only with its result.

## Scans over a lost document

`verify`, a feed scan and a merge waited for a repair that could not come. They now pass a lost document.

- Skipping a lost body in a merge would leave a restored site serving an older version. The version crosses without its
  content, and the receiver stores it as lost.
- Replaced metadata lacks the other site's vector entry. Clearing that entry at the other site would race with its
  writes in flight, so the other site sends it through its own stream.
- With the survivor's segments damaged just before every forced recovery, 4 of 400 seeds hung on a document whose key
  nobody knew, and which no snapshot could therefore carry. The backlog and the queues now name such keys.

## Evidence

The simulator's `segment_bit_flips` and `segment_read_errors` faults caused 553 repairs in seeds 0-199, with no violation.
`RecordDamageIT` damages 60 unshipped documents, 20 on each node of a site, and reads all of them back.

## A leak in the scrub

On the production profile two of six nodes grew from 5.5 to 11 GB outside the heap during their first scrub. The first
guess, fragmentation by the scrub's 32 MiB buffers, was wrong: trimming the native heap freed 100 MB. The heap held
chunks of 256 KiB plus one block, the size of the temporary buffer with which the JDK serves an `O_DIRECT` read into a
Java array. The scrub now reads into an aligned direct buffer of its own.

## Two simulator failures in 7,200 seeds

- Seed 109143: a put replaced "lost" metadata although a replica had a copy, because that replica had been silent or
  behind during the last round. A put now replaces metadata only if every replica answered without one.
- Seed 109964: a repair existed only in memory when another node lost its disk, and a crash brought the damage back while
  the third replica was behind. A repair now requests a flush and counts as open until then. The fault injector waits
  for that, as it does for a rebuilt disk, since two lost copies are outside P1.
