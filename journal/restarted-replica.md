# A restarted replica does not trust its disk

## Problem

Raft assumes that a disk never forgets. We promise to survive one that is wiped or restored from an old copy. The
decisive case: C is cut off, A and B acknowledge writes, A dies, B returns with an older disk, and C returns. In plain
Raft, B and C elect a leader and the writes are gone. Neither can tell this from a run in which B merely restarted and
nothing was written.

## Options

| Option | Verdict |
|---|---|
| An ID per data directory, as in Kafka | Detects an empty disk. An old copy has the right ID |
| A boot counter that peers remember | Misses a copy made during the last boot, and C may never have heard the newer counter |
| Rejoin as a new learner after every restart | Safe, but needs a leader, so a site never returns from a power loss |
| Wait for reports from every other replica | Returns from a power loss, but the replacement for a dead node would wait for that node |
| **Admission by a leader, or reports from all** | Chosen. It costs availability in exactly the undecidable case: one replica down and another restarted |

[Consensus](../core/raft/README.md) states the rule.

## What changed from the first design

- **Admission is a committed entry.** The design asked for a quorum confirmation, a catch-up to the leader's last index
  and a reset match index. One entry, appended after the leader hears from the new process and committed without it,
  replaces all three. The model never resets a match index at a restart and is still safe.
- **Votes are not stored.** A replica never votes in the term that it recovers into, so a stored vote is never read.
- **Learners must report.** A learner may hold its own promotion, and be campaigning with a forgotten vote.
- **A voter whose removal is uncommitted must report,** for the same reason.
- **Learners do not set the log floor.** A leader sends entries before its own sync. After a power loss a learner can
  have the longest log, and no voter could reach that floor.
- **A floor can be lowered** by a later complete set of reports, since its entries may have been overwritten. That is
  no weaker than restarting the replica.

## The wrong guess

The first implementation followed standard Raft in letting a voter campaign while its own removal is uncommitted.
It passed 15,000 simulator seeds. The model found two leaders in one term after 23 million states, in 19 steps:

1. A commits the removal of B from {A, B, C, D}. B has the entry but does not know that it is committed.
2. B campaigns in term 2 and gets A's vote. A restarts with a disk from just before that vote.
3. A asks only C and D, because B's removal is committed. Both report term 1.
4. C votes for B, and B leads term 2. A campaigns with D's vote, and also leads term 2.

Now only a voter of its own latest membership campaigns. This costs no liveness, because a leader never removes itself
and never sends a replica its uncommitted removal.

An earlier counterexample was a bug in the model: a candidate accepted entries without becoming a follower.

## Results

See [the model's README](../verification/models/restarted-replica/README.md) for the bounds, the state counts, the
mutants and what is not modelled. [Empty disks](empty-disks.md) later got a stricter rule than old ones.

## A sole voter has nobody to ask

The first version let a restarted replica trust its disk when its membership named no other node. Two of 100,000 simulator seeds showed the flaw: a disk copied just after a forced recovery, and restored after others had joined, elected itself beside the real leader. Such a replica now stays blocked until a leader admits it or an operator recovers again. The cost is a second `cluster recover` if a lone survivor restarts.
