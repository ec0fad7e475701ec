# Version state in the index

With uniform keys and a page cache of a sixth of the data, each client write read 1.7 pages: the metadata record at both
sites' leaders. The reads took about 30% of the CPU and most of the latency tail. A write needs the old version, the other
site's vector entry, the CAS and the local attributes. The import that follows needs the CAS and the other attributes.

## Decision

- **The index caches 20 bytes per document:** version, vector, CAS, and an ID for the name of its only local attribute.
  A value that does not fit makes the state unknown, and the write reads. Names are compared whole.
- **A put inherits the attributes.** Its entry and record carry a marker instead. The index entry's metadata location stays
  on the old record, and one tag says that the content record has the newer metadata. Followers need no state for that.
- **An import with a CAS that sets the only attribute** writes a complete metadata record, which releases the old one.
- **The state is not persisted** (until [index files](index-files.md)). The scrub and the compactor read every record anyway, and restore it. That also covers
  the data of earlier releases. The price: a restarted node reads as before, and less as its scrub advances, for an hour
  at 58 GiB.

| Rejected without building | Reason |
|---|---|
| Persisting the state | Entries of 48 instead of 28 bytes would add about 1.6 KB to the 2.2 KB per write of the index journal |
| A third location for the attributes | 8 more bytes. Only a losing write would use it, 0.45% of all; that write reads instead |
| A CAS bound per segment | An import must compare the exact CAS |
| Inheritance for deletes and records above 4 KiB | The old record may include its body, which would stay on disk |
| An import as a delta of CAS and attribute | It saves about 19 bytes of a record, and a follower without state would have to read |

## Results

`write_costs.py local --keys 300000 --cold --duration 30`, one run each on a busy machine:

| Per client write | Standard mix, before | After | Upserts, before | After |
|---|--:|--:|--:|--:|
| Foreground page reads | 1.56 | 0.30 | 1.55 | 0.017 |
| Allocated KB | 19.2 | 18.6 | 11.6 | 11.3 |
| KB written by flushes and RocksDB | 4.07 | 4.04 | 3.11 | 3.09 |
| KB written to the WAL | 6.4 | 7.1 | 5.5 | 6.5 |
| Wake-ups of the WAL thread | 3.2 | 3.7 | 2.9 | 3.6 |

The standard mix has 0.25 gets per write. Each WAL commit fills whole blocks, so its bytes follow the number of commits.

| Resident memory of the index alone, 64 partitions, with the allocator's overhead | Before | After |
|---|--:|--:|
| 16.8 million entries | 0.77 GiB | 1.26 GiB |
| 70 million | 2.76 | 4.67 |
| 80 million, just after a resize | 3.59 | 6.13 |
| 94 million | 3.60 | 6.14 |

The estimate was 2 GB. It omitted the table's load factor and the CAS.

On the production profile with uniform keys, one run each, on two sets of machines whose hosts withheld 23 to 27% and 7 to 11%
of the CPU time:

| | With version state | Its parent commit |
|---|--:|--:|
| Foreground page reads per write, at 18,750 writes/s per site | 0.30 | 1.79 |
| CPU µs; context switches | 229; 1.7 | 268; 3.7 |
| Disk KB; allocated KB | 7.4; 16.9 | 7.6; 16.9 |
| Write p50 / p99, ms; the floor's | 33 / 688; 17 / 65 | 37 / 163; 16 / 71 |
| Memory without the page cache, GB | 6.26 | 5.67 |
| Disks capped at 6,000 IOPS, at 14,000: write p50 / p99, ms | 30 / 226 | 242 / 709 |
| The same: lag p99 | 0.34 s | 16 s |

The capped disk decided it. Without a cap, these runs show no gain in latency.

## Costs

- A read needs two records from a put until the next import. It already did after an import.
- If nothing imports a document again, its old record stays live. That has a body only after a snapshot, a repair, or a write
  that knew the attributes.
- A put no longer finds damage in the old record. If it inherits attributes that every replica has lost, the repair drops
  them and keeps the write. Before, the put itself dropped them.

## Hash collisions

Two keys of a partition share position and fingerprint with a probability of about 10^-15 per node at 94 million documents.
The seed is secret and differs between nodes. No index without the keys can exclude the event; let B collide with A.

| Node | Before | After |
|---|---|---|
| Follower | B replaces A's entry. A read of A fails on the key comparison, and a scan omits A | The same |
| Leader, a put or a winning replicated write | Refused as damaged | As on a follower. B also starts from A's vector and CAS, and is not counted as new |
| Leader, anything else | Refused as damaged | The same, unless the request has A's exact CAS |

The state only ever lets a write succeed. A failed condition, a duplicate and a loss are confirmed by a read, which compares the key
in both records. So neither a body nor an attribute of A appears in B. B does keep A's vector entry for the other site, until
that site writes B; `verify` reports the difference.

The hash is PolymurHash, whose collision bound holds for any two keys, so a client cannot construct a collision. The other replicas
keep both documents.

An index entry cannot tell an overwrite of A from an insertion of B, so an exact remedy needs A's key, from memory or from disk.
The second was built: every lookup and write compared the key in the old record, a colliding key took the next free fingerprint,
and the version state was unused. `SegmentBackendTest.keepsBothDocumentsWhosePositionsAndFingerprintsCollide` passed, but three of
the twelve cases of `ColdReadTest` failed. Upserts and imports read again, and in a backlog's replay and a site's rebuild a follower's
shard waited for the disk while it applied an overwrite, which stalls every partition that the shard leads. A run on real processes
failed to start on the overloaded machine, with and without the change. The table above gives a lower bound: with reads at leaders alone,
a capped disk took the lag from 0.3 to 16 s. That is worse than the bug, so the change was dropped, and the test is expected to fail.

These remedies were rejected without building them:

| Remedy | Fault |
|---|---|
| Only leaders compare keys, and log whether a key is new | Followers would not wait, but the lag of 16 s would return |
| Keep the keys in memory | Up to 250 more bytes per document, which is now 70 to 82. Unless the index journal holds them too, a restarted node reads as above |
| Rebuild a replica whose index is smaller than its header's counts | Misses a collision at the leader, which does not count B. Any error in the counts would discard intact replicas |

## Wrong guess

The simulator's test for zero reads first failed because its own wait for quiescence reads every document.
