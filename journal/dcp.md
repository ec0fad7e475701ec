# A DCP producer on the change feed

## Problem

Connectors read Couchbase through DCP. The feed's blocks hold keys and versions but no bodies, and its scan is in hash order. A DCP
consumer resumes from the last sequence number that it saw, so everything must arrive in sequence order.

## Decisions

The rejected options were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Order of a backfill | Scan the keys, sort them by sequence in two flat arrays, then read the documents. If memory runs out, keep the lower half of the range and scan again | An index by sequence costs every write. Sequence numbers that encode the scan position collide, and make lags meaningless. Out-of-order snapshots need the consumer's consent, and restart at every failover |
| Body of a replaced change | Omit the change, and extend the snapshot to the one that replaced it | Sending the present body under the old sequence repeats each version once per write in the lag. Without the extension, a stream up to "now" lacks a document that changes meanwhile, and a restore between the two changes goes unnoticed |
| Waking | `ChangePusher`, as for HTTP. The stream then reads changes and documents in one turn of the shard | Bodies read after the pushed page would find a hot key replaced every time |
| Failover log | The feed's epochs. An epoch without changes is now kept too, because a client holds the latest ID whatever its sequence | One entry per Raft term: a failover loses nothing, so it needs none |
| Rollback | Always to 0 | The point where the histories fork. The Java client undoes nothing and continues there, so it would never get an earlier change that it had skipped for a forgotten one |
| Lost document | The stream waits | Skipping it misses a change for good once a repair succeeds |

## What the Java client needs

From its source, release 0.59.0, which differs from 0.56.0 in none of these.

| Behavior | Consequence |
|---|---|
| It negotiates no unordered execution, and closes the connection if responses are out of order | The bucket can be selected without that feature, and document commands are refused instead. One virtual thread answers in order |
| It gives up a stream whose partition has no node in the map, but retries a redirect | Its map assigns such a partition to the first node |
| It never polls the map | A push that a full socket suppressed is repeated |
| It drops the documents of a collection that its manifest lacks | A stream announces each collection before its first document |
| It fails a stream if the manifest request fails, and closes the connection if a persistence poll is redirected | The cached manifest answers, and so does a follower |

## Checks

`StreamCopies` follows every partition in the simulator with the server's `DocumentStream`, reconnects every seventh step, and must end with the
leader's documents, after disasters too. `DcpIT` runs the client over TLS through a kill, a handover, a restart without retained changes and a rebuild.
