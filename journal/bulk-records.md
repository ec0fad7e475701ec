# Bulk commands on stored records

## Problem

In 0.3.0, `backup create`, `backup restore`, `export` and `load` each needed 15 to 23 CPU-hours in one process for 1.5 billion
documents, and `verify` took 4.6 minutes per 17 million cold ones. The profiles below are of `benchmarks/bulk-costs.sh` with
1 KB documents, 2 x 3 nodes and 64 partitions, on a machine with a load average of 60 to 100. They are in µs per document, one run
each of 0.6 to 2 million documents. The JIT compilers' part falls with that number, so trust the shares more than the sums. The effects in the tables compare such runs, and overstate the gains.
[The comparison with 0.3.0 at equal sizes](performance-0.2-to-0.4.md#bulk-operations) **missed every goal**: 5 times for `verify` and
`backup create`, and 3 times for the others. It found no gain for `load` and restores. 0.3.0 reads no key before it writes it.

| Job, before | Where the time went |
|---|---|
| `verify`, 47 at the nodes | Six times: decompression 15, reading records as objects 11, SHA-256 6, a `mincore` per record 4.7 |
| `backup create`, 14 at the nodes and 20 in the command | The node decompressed each body, and the command compressed it again (5.5). The JIT compilers took 8 |
| `load`, 73 and 28 | The write path itself, about 38. The read before each write, about 4 at the nodes. Parsing, 6 |

## Backups and exports

A page now holds each record with its body as stored, and the dictionaries that the command lacks. A backup file is those entries
in a zstd stream.

| Change | Effect |
|---|---|
| Stored records instead of decoded documents | Nodes 14.3 to 7.9, command 19.6 to 9.6. A backup of 1 KB documents grew from 255 to 287 bytes each |
| zstd level -5 if the first body is compressed | Compression 2.3 to 0.7, and 2.5% more bytes. Level 1 had gained only a factor of 1.19 |
| HTTP buffers of 256 KiB instead of 16 | The selector thread 0.6 to 0.4 |
| The export tests for control characters eight bytes at once | We had expected the JIT to vectorize the loop over bytes, which took 1.7 |

The price is that dictionaries leave the nodes, which [no client interface had done](dictionary-secrets.md). Only current ones do.
A body with a retired dictionary, or with one of an earlier release, is sent raw.

**File order was not built for these.** A log file interleaves a node's partitions, so a scan of one partition in file order still
reads a page per record; it pays only while most partitions of a node are scanned together. That is about 1,000 scans at once for
48 nodes, in one command. The command would also have to sort each partition, because increments and restores merge sorted files, and an
export would have to remember its keys to survive a node's failure. Segments that the cleaner has written are in key order, and are
read ahead. With pages evicted after 1 to 2 s, a backup of 442 MB made the nodes read 899 MB.

## Increments

| Option | Assessment |
|---|---|
| Filter by change sequence, and prove completeness with a digest (0.3.0) | The index has no change sequence, so every record is read |
| The change feed | Retains 15 minutes |
| Select by timestamp | Queued, merged and migrated writes arrive with old ones, so it needs the proof and falls back to full copies |
| Digests of buckets | With 1% of the documents changed, most buckets of 100 differ |
| Send the base's versions (built) | 12 bytes per document cross the network. The index has each version, so the node reads only what differs |

The comparison is exact, so the digest is gone, and a purged tombstone no longer forces a full copy. A position with several
keys, or whose version the index has not cached, is read and sent, and the command drops it if it is unchanged. With 1% changed and cold
data, the nodes read 30 MB instead of 899.

The command still reads the base's files. A separate file of versions would be 4% of their size, but `create` promises to build on no
damaged file, and only reading them shows that.

## Sharing

`--share I/N` needs no coordinator. The shares of a backup lock their partitions as byte ranges of one file, and the last to end
writes the manifest. Claiming partitions dynamically would balance better, but a late joiner could not tell whether to start the next
backup, and could not promise that the copied partitions hold the writes before its own start.

## Verify

Sums of hashes do not depend on order, so each replica reads a snapshot in file order, off the shard's thread, and hashes the stored
bytes into buckets. The earlier [comparison by ranges](verify.md) then runs only on differing buckets, and on everything if a scan fails.
The nodes went from 47 to 9.4. Cold, six nodes read 3,227 MB for 1.5 million documents, which is one pass, in 6 s.

- Without a snapshot, replicas would read a key minutes apart, and under writes nearly every bucket would differ.
- The sites can compress one version differently, as they do for most documents once dictionaries have expired. If over a tenth of the
  buckets differ only between the sites, the pass is repeated with one replica per site decoding, and later partitions start that way.
  That adds about 5 µs, by the cost of a decompression; it was not measured.
- A snapshot delays the deletion of files. So a rate limit lowers the number of concurrent partitions instead of slowing all of them.

## Load and restore

| Change | Effect |
|---|---|
| A fenced put takes the small-write path | Within the noise at the nodes |
| The command starts its writes every 2 ms on its event loop, and finds line ends with `String.indexOf` | Its profile without the compilers went from 17 to 13 |
| A restore takes the baseline for [unanswered writes](bugs/load-abandoned-attempts.md) from its scan | One request per document instead of two |
| A restore's plan decompresses nothing for an absent document | With the row above, the command went from 51 to 21 and the nodes from 89 to 48, but the second run was 2.5 times as long |

What remains at the nodes is the write path: compression once, and six log appends and index insertions. Not built:

- **Sending a backup's compressed bodies** would save a decompression and a compression, about 8 µs. The nodes would have to
  accept dictionaries from clients, and keep old ones beyond their expiry.
- **A load without its first read.** After an unanswered insert, an identical document may be the load's or an older one. A
  watermark per partition decides that only approximately, because of imports and documents that are dated in the future.
- **A JSON validator instead of Jackson** could save about 2 of the parser's 3.4 µs.
