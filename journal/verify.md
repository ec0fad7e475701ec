# Verifying replicas under live writes

## Problem

`verify` must compare six copies of every document, name the keys that differ, and send little across the link. Under
writes, replicas always differ in the keys that are in flight, so equal digests cannot be the only way to pass.

A [pass in file order](bulk-records.md#verify) now precedes this comparison, and leaves it only the ranges that differ.

## Options

Only the last was built; the others were rejected by estimate.

| Option | Assessment |
|---|---|
| A digest maintained on every write | Adds work to the write path, and checks what was applied instead of what the disk returns |
| One digest per partition | Replicas read a key seconds apart in a scan of 1.5 million keys; at 600 writes/s thousands differ |
| Replicas hash the same short range at the same time | Only writes in flight differ. Calls are stateless, so the coordinator can throttle and cancel |

A range holds up to 8,192 keys in 64 buckets, which is 64 digests per replica. Keys are listed only for differing
buckets. A differing key is sampled with its replica's stream positions. It is reported only if it is unchanged after
every replica has passed those positions, so slowness can make a run incomplete but cannot produce a difference.

## What went wrong

The first version waited for a suspect's lock queue to be empty before deciding anything. In a live run of the standard
workload, the scan of 63,301 keys took 11 s, and waits for locked keys stretched it to 28 s. A key that is locked again at
once need never have an empty queue. A live run now also accepts a key once every replica's vector covers the writes of
the first sample, provided that equal vectors have equal digests. A suspect can still wait for one lock to expire.

## Measurements

2 x 3 nodes on RocksDB, 1,024 partitions, a 40 ms link, one 32-core machine with a load average of 50 to 65.

| Data | Time | CPU of all nodes |
|---|--:|--:|
| Empty | 0.8 s, mostly 8 round trips | |
| 100,000 keys of 40 bytes | 1.2 s | 8 s |
| 1 million keys of 1 KB (one run) | 27 s | 106 s |

In the last, RocksDB's reads of bodies were 39% of the profile's samples and hashing 23%.

## Cold data

A verification of 16.8 million cold documents ended incomplete. One call digested a whole range, 64 ranges shared each
disk, and the call's timeout of 120 s covered all of that. Replicas also ended a range at a page boundary, and cold pages
are shorter than cached ones, so identical replicas ended at different positions and repeated the range.

A call now returns after 5 s and the coordinator resumes it, which works because bucket digests are sums. A range ends
at an exact key count. A longer timeout would only have moved the limit. Ending the range at the time limit needs no new
fields, but makes every replica repeat it.

633,000 documents, one shard, pages evicted after 1 to 2 s, a load average of 75 to 93, one run each: the old code
compared no key before its timeout, and the new code finished in 198 s. [Cold reads](cold-reads.md#scans)
has the runs with 16.8 million.
