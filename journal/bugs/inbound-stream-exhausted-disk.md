# A fast link exhausted a nearly full site

**Found by** the simulator: about every second schedule of two [full sites](../full-disks.md) on a fast link.

**Symptom.** A site that had just risen above half its reserve took more than the rest. Its flushes then waited for space, so it
could not commit the trims that would have freed some.

**Cause.** Admission used only the disk's level, which lags behind flushes, measurements and reports.

**Fix.** A shard takes, per second, at most a sixth of the free space that a quorum has above the exhausted level, divided by the
shard count. Unlike the fixed rates that were tried before, this has no threshold at which queued frames arrive at once. From
cluster version 3 the nodes report that space; before, a leader assumes its own.

The remaining failures were sites that had filled with puts whose deletes followed. A backlog that its target has refused for 30 s
is therefore elided.

**Cost.** With 1 GiB of such space and two shards, a node's leaders take about 170 MiB/s.

**Later.** 4 of 64 schedules still failed, for two causes. None of 72 does now.

- Several leaders each took one elided range at the same moment, because the limit ignored a message's own size. A message that exceeds
  the shard's share now waits for that shard's time slot, at most 1.35 s times the shard count.
- A follower below half the reserve caught up faster than garbage collection freed the data that it replaced. It now takes a quarter of
  its headroom per second. The limit on staged snapshots also counts the bytes written since the last measurement.

**A backlog that arrives at once.** `FullDiskTest` hung once after a restart. With 1,000 documents waiting and 160 to 512 KiB free above
the simulated reserve, it hung in six of six runs. Three leaders took their whole shares within 90 ms, which by design was the whole headroom. The
last message of each, the log's spare segments and the index took the rest. A shard now takes a twelfth, which halves the rate above. Twelve
runs then left at least 84 KiB above the exhausted level (`takesNoMoreBacklogThanItCanFlushAfterRestartJustAboveReserve`).

**Still open.** A follower that is behind must store the puts in its leader's log before their deletes. If they exceed its space, it
stays behind until space is added. A slower catch-up cannot help there. A snapshot would fit, but a follower cannot tell that before
it is exhausted, and it would then have to discard its copy first.

**Tests.** `BothSitesFullTest.deletesAtOneSiteResumeBothSitesOverFastLink`, and `CatchUpSpaceTest`, which is expected to fail.
