# Two empty disks, and disks from before a wipe

## Problem

The [restarted-replica rule](restarted-replica.md) treated a first boot, an empty disk and an old disk alike. Two things
followed, and the simulator had been taught to avoid both.

1. Two empty replicas recovered from each other's reports and elected the third, however stale. Nothing signalled the
   loss. Automatic quarantine made this reachable without an operator: seeds 118152 and 162322 at 80d2998.
2. A site that restarted from empty disks repeated its terms and indexes. One disk from before the wipe then defeated log
   matching (12 of the first 2,000 seeds). If it held a forced recovery, every other replica discarded its data.

## Empty disks

| Option | Verdict |
|---|---|
| A `format` command or a flag for the first boot | A flag left in a service file disables the check, and a wiped site would no longer start by itself |
| Count empty logs in the reports | A snapshot import also empties a log. A first boot that crashed after one replica wrote an entry would block |
| Count empty disks, and let a single one recover by reports | It stays empty until it catches up, so it needs a second state, and so does every later lowering of its log floor |
| **An empty replica waits for admission** | Chosen. Reports need every replica to be up, so the other two can elect without it. Two empty replicas leave no quorum |

The exception is a group that must start from empty replicas. "Every reported log is empty" is not a safe test for that:
the model's `EMPTY_LOGS_MEAN_FIRST_BOOT` loses an entry. The first boot therefore works as a forced recovery already did.
One replica writes an entry that only it holds, so only it can lead next, and until it campaigns its report proves that
the others have nothing to forget. It campaigns only after a pre-vote, which is now answered after a sync, so a quorum is
durably initialized by then.

Wrong guess: that an uninitialized replica's log could set the others' floor like any voter's. A test of 1,000 first boots
with eight power losses each hung: the uninitialized replica held a leader's unsynced entries, could not campaign, and
kept the other two from voting. Learners had been excluded for the same reason.

The cost: if the bootstrapping replica loses its disk before another holds the first entry, or one disk is lost while a
member is still empty from the first boot, the group blocks although only one disk failed. The Raft simulator found the
first case (seed 897), and now damages disks only after the first boot. `up` and `/ready` wait for that point.

## Histories

| Option | Verdict |
|---|---|
| Start each first boot in a new recovery epoch, ordered by wall time | No wire change, but a clock that is behind at the second boot lets one old disk erase the other two |
| An ID for the whole site, in the data directory | Misses the wipe of one group's three nodes in a larger site, and needs its own agreement protocol |
| **An ID per group, created by the bootstrapping replica** | Chosen. It adds 8 bytes to each message, which makes 24 for a single entry |

A replica changes its history only for a sender that leads or has just bootstrapped, which one old disk can never do. The
ID starts with the wall time only so that two old disks block instead of outvoting the current one.

A site restored from old copies keeps its ID, because no replica can tell that from a power loss. A disk with the
abandoned entries is therefore still not recognized.

## An import that looked like an empty disk

One of 100,000 seeds (1063055 at 3e2c8c2) blocked a group after only one disk was emptied. Another replica had begun a
snapshot import, which discarded its log and its state together. The engine flushed before the log did, and after a power
loss the empty engine beside the old log counted as a second lost disk. Nothing was lost, but the group needed an operator.
The import now starts once the log's reset is durable, at the cost of one sync per snapshot.

A review found the same order of writes in an import that is aborted before that sync, by a timeout or a new leader. The
abort now waits for the sync too.

## One order for every discard

A change of history, a forced recovery elsewhere and a removal still emptied the log and the engine together. A test
blocked a group that way: a replica heard of a forced recovery, flushed its emptied engine and lost power, and then the
recovering node lost its disk. A power loss one sync later blocks the group in either order, so no promise was broken, but
two orders were one too many. `discardData` now always clears the engine after the sync, and the Raft simulator's state
machine fails any clear whose state record is not yet durable.

| Possible race with the deferred clear | Why it cannot happen, or does no harm |
|---|---|
| An apply | Only durable entries are applied, and they are written after the reset |
| A snapshot import, or an export by a new leader | Both wait in the same durability queue, behind the clear |
| A query of a replica that does not lead | It sees the old state for one more sync, as if the message had arrived later |

Wrong guess: that the clear which a boot resumes could be deferred too. The log then already holds durable entries of the
new epoch, and a test applied them to the old state. That clear runs at once, since its record is durable already.

## A promotion that no quorum could elect

Seed 4213223, which also fails at 47866be, blocked a group after one empty disk. A leader appended a learner's promotion
and was cut off. The next leader's first entries reached only the learner, and then its disk was emptied. The old leader
had the best log among the voters, but its four voters required the learner's vote. The learner refused it, having a later
term, and could not campaign. Nothing committed was lost.

| Option | Verdict, by reasoning |
|---|---|
| A learner votes without comparing logs | Unsafe: a leader may count it as a voter before it has its promotion |
| Count the votes under the committed membership | Unsafe: the promotion and a removal may have committed elsewhere, with a disjoint quorum |
| Let the learner campaign | A leader outside its own membership would be a new case in every quorum rule |
| **Discard the promotion when the learner's report shows a later term without it** | Chosen. A delayed append of that term would do the same, and reports already carry the evidence |

The rule rarely applies, so a variant that discards any superseded membership entry was run too. It truncated 48 times
in 6,000 seeds of the Raft simulator and 9 times in 12,000 two-site seeds, and none failed.

## A recovery that waited for an impossible election

Seed 5080091 emptied two disks, a voter's and a learner's, while only the leader held that learner's promotion. Blocking is right: the promotion could have committed on the two lost disks. But the remaining follower still counted three voters, two of them available, and reported an election in progress, so `cluster recover` skipped the partition for good. The planner now ignores such a report if the most complete replica reports a lost majority.
