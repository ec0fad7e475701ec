# The cluster version

## Problem

Every format of 0.1.0 carries a version, and a reader refuses one that it does not know. So no format could change in a
rolling upgrade. The first fix after 0.1.0 needed a removal's change sequence in the log, and hid it in a record of "table
9", which old nodes store and never read. The handling of corruption, full disks, restored sites and wrong clocks needs new
frames, header fields, lock records and stream mutations, and most of those cannot be hidden. Both builds also called
themselves 0.1.0, so `status` could not show an upgrade's progress.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Keep extending formats in ways that old nodes ignore | An old leader that ignores a field also drops it, and a new effect must be applied by every replica |
| Negotiate per connection | A log entry or snapshot reaches replicas, present and future, that were not party to the connection |
| A version per partition, in its Raft log | Covers neither node-level frames, the data directory nor the other site, and the entry itself is a new format |
| An operator's `finalize` command | Allows a rollback after the last node, but a forgotten command leaves the fixes for data loss off |
| **One number per node, raised once every member of both sites offers it** | Chosen |

## Design

There is no coordinator and no consensus, because the fact is monotonic: once every member has run a release that reads
version 2, it is safe for any node to write it. So a node may also adopt a version that is active on any other node, and
nodes need not learn of it at the same time. The cost is that every reader accepts all formats, whatever is active.

- "Every member" is the union of the answering nodes' member lists. A node with an empty disk knows only the initial members.
- A node stores the version in `identity.properties` before it uses it. 0.1.x already refuses a directory with another
  `format_version`, so it never parses a new file.
- The peer greeting ends with the highest supported version. 0.1.x ignores trailing bytes there, and a node with version 2
  active refuses a greeting without it.
- Old nodes answer `version.read` with an error, which counts as no offer.

One race remains: a node that is rolled back between its offer and another node's activation is refused by its peers until
it is upgraded again. The documented rollback therefore requires a node that has never been upgraded.

## The 3,007 violations

The first rolling upgrade under load reported 3,007 `cas_decreased` violations, and was one reason for a revert. The load
came from 0.1.1's `bench`, whose checker recognises a lock token by its negative sign. Version 2 issues tokens from
0x7F00000000000000.

To test that explanation, 0.1.1's checker was instrumented to print the operation behind each violation, and to apply its
rule again without the responses of lock requests. One run, with 1,014,878 operations:

| Finding | Count |
|---|--:|
| `cas_decreased` | 2,072 |
| Of those, the "higher CAS" was the token of a granted lock, in the new range | 2,072 |
| Decreases among all other responses | 0 |
| Other violations | 0 |

The first correction of the checker ignored every value in the token range. That was too lenient: it would have accepted a
read that returned a token as its CAS. It now ignores only the response to a lock request.
