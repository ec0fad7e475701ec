# Expired change feed cursors

## Problem

Audit seed 9505 at 89fbaaa, with `tombstone_retention=2s`, ended with 10 keys that `west`'s feed showed as live and the
store did not hold. After a failover the reader's cursor was outside the ring, so it got a scan, and their tombstones had
been purged. Reading the code showed two more omissions: a rebuild or merge removed live documents without a line, and a
recovered partition issued change sequences a second time, so an old cursor skipped them.

## Decision

Each replica keeps the highest change sequence of a removed tombstone. Every scan page compares it with the cursor.

| Where to keep it | Result |
|---|---|
| A new `HeaderField` | Simplest, but a 0.1.0 replica stops on the first entry that carries it, so no rolling upgrade |
| A replicated table record | 0.1.0 stores it, but as leader it purges without raising it. `PURGE_FLOOR` does not reveal that, because a purge need not raise it either |
| Computed while applying, by reading the tombstone | Every follower would read a cold record on its shard thread for each purge |
| Computed while applying, from a sequence that the leader logs, and stored after the header | Chosen. A removal without a sequence, or a header without the suffix, shows that 0.1.0 was involved, and the replica assumes the worst |

- Only a removal costs more: 12 bytes of log. Writes are unchanged.
- A scan from the beginning ignores purges up to its end sequence, or it could never finish. A later purge must be
  reported while the scan still runs: its last pages may be empty, so the client would keep a cursor inside the scan, and
  each response would start with 200 and then be truncated.
- A live document that a recovery removes first becomes a tombstone in the same entry. That gives readers of the ring a
  `delete` line, with effects that 0.1.0 knows.
- Cursors carry the partition's outbound stream ID once it has been replaced (rule 10). Refusing a cursor that is merely
  ahead would not do: a deposed leader sees valid cursors as ahead, and a restored partition soon passes an old one.

## Checks

All at 8b0649a, on a shared machine.

| Run | Expired cursors | Violations |
|---|--:|--:|
| Audit seed 9505 again | 0 | 0 |
| Seeds 9506 and 9507 with 200 s of node faults and a retention of 1 s | 0 | 0 |
| Seed 9505, with the reader changed to pause for 20 s between responses | 79 | 0 |
| The same, with the server's check disabled | 0 | 40 |
| Node.js audit 9508: `rebuild-site`, `lose-two-disks`, `restore-site`, `wipe-site`, `purge-tombstones` | 127 | 0 |
| Simulator seeds 1000 to 1999, with a slow reader of each partition | 447 | 0 |

The audit's continuous reader is rarely far enough behind, so it now has a second reader that pauses.

A review found that the checkers had become weaker in two ways, and added a check for each. Neither audit compared lines
across an expiration. And the Node.js audit excused omitted lines after an expiration without checking the read that
replaced them, so that read could have omitted a live document.

With the paused reader, two runs of seed 9505 before the commit had 56 and 124 expirations, and no violation. The first
did not finish its command-line probes, because an empty `JAVA_TOOL_OPTIONS` made the JVM print a notice. The Node.js
audit passed seed 9508 (`rebuild-site`, `lose-two-disks`, `restore-site`, `purge-tombstones`) with 127 expirations, all
after recoveries: it has no paused reader. Simulator seeds 1 to 2000 passed at a854b08.

A cluster of 79d1f3d was upgraded node by node, with deletes and purges after each step, one downgrade and one wiped disk.
Readers at all six nodes kept a correct copy without an expiration. Nine readers that had stopped before a round of
deletes ended with a correct copy too, six of them after a 410.

## Limits

- A restored partition that lost only changes of which the other site knows nothing keeps its stream ID, so its old
  cursors are not refused. The recovery procedure still says to discard them.
- The simulator's first check assumed that only the damaged site replaces its stream ID. In seed 79 at 6764207 the intact
  site did so too. `west` was restored to an early backup, which lowered `east`'s checkpoint from 42 to 0, and then to a
  later one that had trimmed through 21. `InboundStream.acceptOffer` takes such a gap for a loss at its own side.
  Ignoring the gap whenever the checkpoint comes from a forgotten stream would be unsafe: a site that really lacks those
  writes would assist, and take their documents for purged ones. Telling the cases apart needs the final checkpoint of
  each replaced stream, so the cautious answer stays. The simulator now accepts it only after a second disaster.

## After both sites are wiped

Stream IDs and sequences then repeat, so an old cursor skipped changes. Cursors now include a hash of the Raft history, if 0.2.0 or later started it; the cursors of an upgraded partition stay valid. Starting the sequences at the wall time was rejected, because it relies on the clock and makes cursors longer still.
