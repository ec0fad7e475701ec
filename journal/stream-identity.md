# Stream identity and full-state merges

## Problem

A site restored from old disks reuses sequence numbers. If it has written past its old position by the time the link is
up, positions alone look normal: the peer would drop the new writes as duplicates, and nobody would resend the forgotten
ones.

## Detection

- **A fingerprint of the entry at the checkpoint** (key and timestamp) was the first design, and reached the wire format.
  It was dropped because purge markers are produced deterministically, so two different histories can end in the same
  entry. It also does not say where the histories part, and costs bytes in every inbound Raft entry.
- **A failover log** on both sides finds that point, but needs a bound, and a long outage with many failovers overflows it.
- **One logged branch** (chosen). A leader logs its branch ID only after it has found the target in its own history, so
  every older branch is known to be good and need not be kept. The next leader records where the branch ended. That is two
  numbers at the source and one at the target, and nothing per write.

Only the side that went backward draws that conclusion, from the other's claim. A stale claim is always too low, so a
delayed frame or a deposed leader cannot start a merge. The randomized test asserts that no stream is replaced without a
disaster.

## The merge is part of the stream

The scan appends documents to the mutation log, and pauses while the log holds 512 KiB. That costs the source three extra
log copies of each document. In return the merge needed no transport, flow control, checkpoint, failover or lock handling
of its own.

Taking the higher version and the entry-wise maximum of the vectors converges only if nothing shrinks meanwhile, and purge
markers clear vector entries. Several rules for which side's entry to trust each had a counterexample with a marker in
flight. So both sides stop purging, and each scan starts only after a control entry has shown that the other side's last
marker has been applied.

A rebuild overwrites in place and sweeps afterwards. Clearing first would have been simpler, but rebuilding both sites by
mistake would then destroy everything. The rebuilt site also still sends its backlog, so that the command loses no
acknowledged write.

## What the randomized test found

`RandomizedRecoveryTest` restores, wipes, rebuilds and force-recovers either side, in the middle of other recoveries,
under locks, purges, elision, clock skew and failover. All the scenario tests passed while it still found these:

| Finding | Fix |
|---|---|
| The scan read committed keys in the entry that began it, and missed a key created in that entry. The rebuild then swept that document away. | The scan waits for its begin entry to commit. |
| A write that only one backup held was lost. The inferred cause: the peer had itself gone backward since that backup, and took the document's absence for a purge. | A side that learns of a newer peer stream says so in its request, and then nothing is removed by absence. |
| Adopting a new stream lowered the checkpoint below losers whose bodies were pending, and they were never requested. | Bodies are requested while any is missing, wherever the checkpoint is. |
| A rebuild began while the peer was still applying an earlier merge, and copied its stale documents. | A merge request from the peer turns a rebuild into a merge. |
| One side finished and purged a tombstone that the other had not applied yet. The other then wrote below it, and the sites diverged. | Each side confirms the other's documents, and purges resume only after that. |
| A resent loser was counted twice; a deferred loser whose sequence had been reused waited for its body forever. | Existing records are skipped; such a body is marked discarded. |
| A site was restored from one backup and then from a newer one. The peer's checkpoint counted the first restore's entries, and hid unsent writes of the second. | A peer that has received under an ID which the source does not remember takes everything that the source retains. |

The last four rows appeared only between seeds 4,000 and 20,000. The runs without a disaster never failed.

## A newer backup after an older one

Adopting the older backup's stream lowers the intact side's checkpoint, and the newer backup has trimmed its log beyond
it. The intact side took that gap for a loss of its own. With both sides counted as incomplete, the merge revived purged
documents (simulator seed 110880).

Ignoring every gap after a forgotten stream would hide a real loss, and one highest checkpoint would compare the sequences
of different histories. So the target keeps the final checkpoint of each replaced stream, 16 bytes per recovery, and
compares the trimmed sequence with that of the stream which the source last verified.
