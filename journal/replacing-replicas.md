# Discarding a replica only after its replacement

## Snapshots

An import cleared the replica's state and log at its first chunk. If the sender died, `cluster recover` found an empty
replica. The leader's earlier read of its own state covered damage, but not its death.

| Option | Verdict (only the last was built) |
|---|---|
| A second slot per partition in the engine | No second write, but records, index and damage reports all carry the partition number, and every write would pass an indirection |
| Chunks in a RocksDB key space | Written three times or more, and read on the shard's thread |
| **A checksummed file, installed once it is complete and synced** | One more sequential write and read, only for replicas that have state. A complete file is the intent record: a restart repeats the install |

The first version had no way out for a full disk. In 5 of 14 seeds of `BothSitesFullTest`, a follower's old backlog took
the space that its snapshot needed, and it staged forever. After a failed attempt without space it now imports in place:
the leader's copy is durable and was just read. Then 36 of 36 runs of that class passed.

## Forced recovery

A returning replica cannot know where the survivor's log ended. Keeping its whole state would double the node's disk use,
and an operator could not read it. Every shipped write returns with the merge, so only the unshipped ones are saved.

- Applying them automatically was rejected: the site has taken writes without them, and some were never acknowledged.
- Saving all unapplied entries would name up to 10 s of shipped writes after each restart. A first pass over the log now
  finds the last trim.
- The conflict log is not saved: it has no bound, and nearly all of it is also on the survivor.

## A damaged log beside an old disk

A replica with a lost entry left the log floor, so that one fault never blocked a group. With an old disk on a second
node, the other two then overwrote committed entries. It now stays in the floor. The price is a block although no disk is
old, if only the damaged log has the lost entry and another voter has restarted: 3 of 4,000 seeds of the Raft simulator.
Any other log that provably holds the entry supplies its memberships, after which the damaged replica passes on the rest.

A log whose *end* may be lost blocks only if its readable entries or its engine reach beyond the other logs. Blocking
without that evidence would stop every idle partition after one bad sector and a power loss.

## The WAL of a blocked partition

A partition without a leader cannot compact, and segments are recycled in order. Appending its entries again would need
one atomic batch of unbounded size, because an entry record discards all later ones. Copies therefore have their own
record types, and count only once an end record follows.
