# Journal

Why Twinsite is built as it is. An entry gives the problem, the options that were tried with their numbers, and what failed. It describes the code at
the time of writing, and [the manual](../README.md#documentation) the present release. The reviews and independent tests that the entries mention were
done by language models that had not written the code under test.

To learn the design, start with [version metadata](version-metadata.md), [consensus](consensus.md), [the log as the store](log-or-flush.md),
[locks](locks.md) and [simulation](simulation.md).

## Design decisions

### Replication and conflicts

- [Version metadata](version-metadata.md)
- [Where a loser is recorded](conflict-log.md)
- [A conflict log that is purged in files](conflict-log-layout.md)
- [Locks and their queues](locks.md)
- [Admitting deferred writes by drain time](queue-admission.md)
- [Wrong clocks](clocks.md)
- [The stream protocol](stream-protocol.md)
- [The stream's data path](stream-data-path.md)
- [Replays, large documents and the stream's admission](stream-admission.md)
- [Local writes during an outage and its catch-up](catch-up-pacing.md)
- [Backlog elision](backlog-elision.md)
- [Rules 11 and 13, as modelled](expiry-and-migration-rules.md)

### Consensus and placement

- [Consensus: our own multi-Raft](consensus.md)
- [A restarted replica does not trust its disk](restarted-replica.md)
- [Two empty disks, and disks from before a wipe](empty-disks.md)
- [Old disks forked a group, and the branches mixed](forked-groups.md)
- [Outcomes across a change of leader](handover-outcomes.md)
- [Log retention](log-retention.md)
- [Rebuilding a node](bulk-transfer.md)
- [Discarding a replica only after its replacement](replacing-replicas.md)
- [Placement and the member list](placement.md)
- [Overlapping replica sets](replica-layout.md)
- [Balancing leaders by load](leader-balancing.md)
- [Leaderships follow capacity](leaders-follow-capacity.md)
- [Node health](node-health.md)
- [A node that returns under load](returning-node.md)
- [The cluster map's revision](map-revision.md)
- [Unequal shard counts](shard-count.md)

### Storage

- [The log as the store, or a sorting flush](log-or-flush.md)
- [The write-ahead log](write-ahead-log.md)
- [The document engine](storage-engine.md)
- [One record encoding](record-format.md)
- [The index in its own files](index-files.md)
- [Version state in the index](index-version-state.md)
- [Compressing a body once](body-compression.md)
- [Dictionaries kept values of deleted documents](dictionary-secrets.md)
- [Reading cold data without stopping a shard](cold-reads.md)
- [The change feed as pushed blocks](change-feed-blocks.md)
- [Finding expired documents](expiry-index.md)
- [One scheduler for background disk work](disk-scheduler.md)
- [Full disks](full-disks.md)
- [Three assumptions about RocksDB and Linux](rocksdb-and-page-cache-limits.md)

### Damage and disaster recovery

- [Corruption, full disks, lost sites and wrong clocks: a reverted first attempt](fault-handling.md)
- [Repairing one damaged record](record-repair.md)
- [Stale records, page faults and the scrub](segment-damage.md)
- [Damaged replicas](damaged-replicas.md)
- [Confining damage in RocksDB to its partitions](partition-repair.md)
- [Stream identity and full-state merges](stream-identity.md)
- [An empty partition proves that it is new](empty-sites.md)
- [What a restored site may read and replace](restored-sites.md)
- [Backups](backups.md)
- [Verifying replicas under live writes](verify.md)

### Speed and load

- [The data path, stage by stage](data-path.md)
- [The small-write path](hot-path.md)
- [Encode once](encode-once.md)
- [Batching by load](load-batching.md)
- [Aligned rounds](aligned-rounds.md)
- [Packets and TLS between nodes](peer-connections.md)
- [The cost of imports and of the change feed](import-costs.md)
- [Large bodies and small writes](large-bodies.md)
- [One scheduler and one admission controller](scheduler.md)
- [Overload with retrying clients](overload.md)
- [One owner for memory](resource-model.md)
- [Choosing a collector](garbage-collection.md)
- [When the optimizing compiler runs](compile-thresholds.md)
- [The AOT cache](aot-cache.md)
- [The other site's share of the engine](inbound-share.md)

### Interfaces and upgrades

- [Client protocol](client-protocol.md)
- [Thousands of client connections](many-connections.md)
- [Paths in the body, counters and verdicts on the KV port](body-paths.md)
- [Identity and manifest of collections](collections.md)
- [The HTTP API's slow cases](http-api.md)
- [Expired change feed cursors](expired-cursors.md)
- [A DCP producer on the change feed](dcp.md)
- [Reads that bulk operations did not need](bulk-operations.md)
- [Bulk commands on stored records](bulk-records.md)
- [The cluster version](cluster-version.md)
- [Upgrading site by site](site-by-site-upgrade.md)

### Testing

- [Deterministic simulation](simulation.md)
- [The engine in the simulator](simulated-engine.md)
- [The history checker and the load generator](history-checker.md)
- [Link emulator](link-emulator.md)
- [Do the scenarios catch the customer's three failures?](customer-failures.md)
- [Tests that were changed after they failed](weakened-tests.md)
- [Evidence for a lock's deadline](lock-deadline-evidence.md)
- [The independent check of release 0.4.0](independent-check-0.4.0.md)

## Measurements

### Release 0.4.0

- [The full size again, for release 0.4.0](full-size-release.md)
- [Where the time goes at full size, on the way to 0.4.0](full-size-0.4.0.md)
- [The production profile with the log as the store](production-profile-log-store.md)
- [The smallest cluster for 300,000 writes per second](smallest-cluster.md)
- [Syncs and packets per write on 2 x 12 machines](syncs-on-separate-disks.md)

### Earlier releases

- [Measurements from 0.2.0 to the development builds of 0.4.0](performance-0.2-to-0.4.md)
- [The comparisons for release 0.4.0](release-0.4.0-comparisons.md)
- [Where the time goes at full size, release 0.3.0](full-size-0.3.0.md)
- [Release 0.3.0 beside the measured limit and two peers](limit-0.3.0.md)
- [Scaling on separate machines](scaling.md)
- [Operation costs](operation-costs.md)
- [Past scenario runs](scenario-runs.md)
- [Past verification runs](verification-runs.md)
- [Measurements of the 0.1 releases on separate machines](scaling-0.1.md)
- [Measurements of the 0.1 releases on one machine](performance-0.1.md)
- [The baseline](baseline.md)

## Bugs

[bugs/](bugs/) has one note per bug: how it was found, its cause and its fix. The open ones are in the [known issues](../docs/known-issues.md).
