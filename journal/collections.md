# Identity and manifest of collections

Of 11 public Couchbase consumers, all name their bucket and 6 use collections. The SDKs address a collection by a 32-bit ID, which
Couchbase's cluster manager assigns. Twinsite has two sites that must create collections without each other, and no manager.

## What a record stores

| Option | Bytes per record | Same name created at both sites | Different names | Outputs |
|---|--:|---|---|---|
| A counter per site | 1-2 | Two IDs, whose documents must then be merged | Safe | Need the manifest |
| A 32-bit hash of the name | 5 | One ID | Merged on a collision, before either site can notice. With 28 bits, the names `c22193` and `c34119` collide | Need the manifest |
| A 64-bit hash | 8 | One ID | Safe in practice | Need the manifest |
| **The name** | 1 + its length | One collection | Safe | Complete |

The first two fail the requirement. The 64-bit hash fails in a quieter way: partitions replicate independently, so a document can
arrive before the manifest entry that names it, and the feed, a conflict record or an export would have to wait or print a number. The name
costs about 10 bytes more, 2% of a compressed 1 KB document (computed, not measured), and made every output a pure function of the record.
The link sends a name only when it differs from the previous mutation's, inside the compressed section. Views get a `CollectionName` from a
4,096-slot cache, so they still allocate nothing. None of the rejected options was built.

A prefix inside the key's bytes would have needed no change to code that handles keys as ranges. But keys are arbitrary bytes, so any
prefix can already be stored. The encodings use what was invalid instead: a key length of 0, the escape `00 01` in conflict IDs, mutation
kind 0 on the link, and lock rows longer than 250 bytes. The default collection's hash is 0 and is XORed into every key hash, so
no stored byte changes.

## The SDKs' ID

It is 28 bits of the name's SHA-256, which leaves 246 bytes for a key as in Couchbase, and is stored nowhere. On a collision the later entry
of the site's manifest takes the next free number. Two sites can then disagree on those two IDs, which no client can observe, because a
client talks to one site. An ID that a site has issued never changes.

## The manifest

| Option | Problem |
|---|---|
| A list in the inventory | The SDKs' manager cannot create |
| One document per collection | Listing needs a scan of every partition, and a name can exceed a key |
| One document for both sites | Concurrent creations conflict, and the loser must be recovered from the conflict log |
| A table with its own mutation kind | Needs its own merge, snapshot, salvage and repair |
| **One document per site, in a hidden collection** | Up to two more documents in the counts |

Each site appends to its own document under CAS, and copies in the other's entries. Replication, merges, repair and `verify` treat both as
ordinary documents. The copy matters when a site is restored from old disks and then overwrites its document: the other site's still has the
entries. Scans and the feed hide the two documents. A backup stores the list instead, so restoring an old one removes no collection.

Nodes read the manifest when a request names an unknown collection, and when the node that wrote it tells them. Only the leader of its
partition polls.

## An unknown bucket

The port answered `NOT_FOUND`, which both SDKs take for a node that has not opened the bucket yet. Couchbase answers `NO_ACCESS`, or `NOT_FOUND` to a user with a role on every bucket
(`select_bucket_executor.cc` in kv_engine). With `NO_ACCESS`,
the Node.js SDK reports `BucketNotFoundError` in 7 ms, except for calls that it queued while it was opening the bucket. The Java SDK's source retries
every failure to load a bucket's configuration without limit, so its data calls time out against any server that refuses the bucket.

## Cost and checks

In the uniform profile at saturation with 200,000 keys per site and no collection, methods that exist only for collections had 186 of 35,535 CPU
samples, or 0.5% (one run on a shared machine). That omits single instructions in other methods, such as the XOR of a hash. No build without the
feature was timed beside it, and no workload with collections was timed.

Half of the simulator's keys are in collections, and a quarter equal a hotter key's bytes. Three seeded bugs, which drop the collection from the
link, the lock rows and the index, each fail seed 0. The manifest is server code, which the simulator does not run: `ManifestStoreTest` and `CollectionsIT` cover it.
These cases were run once on real processes, and have no test:

| Case | Result |
|---|---|
| One site on release 0.3.0 | Creation is refused. Loads, conflict queries by prefix, backups and restores work |
| A site restored from old disks creates a collection during a link cut | Both sites end with all collections and documents, and one `recovery` record of the manifest |
| A wiped site; a backup restored into a new cluster | All collections return, an empty one included |
| 24 Node.js writers on one key set in three collections, through a killed node and a link cut | 87,874 writes and no wrong read; 2 writes were cancelled and 6 reads timed out |

The mixed run found that 0.3.0 cannot decode a status report that names a new counter, so it saw the upgraded site as unreachable. Enum constants in
node-to-node JSON are link formats too.
