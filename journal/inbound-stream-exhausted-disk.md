# A fast link exhausted a nearly full site

**Found by** the simulator: about every second schedule of two [full sites](full-disks.md) on a fast link.

**Symptom.** A site that had just risen above half its reserve took more than the rest. Its flushes then waited for space, so it
could not commit the trims that would have freed some.

**Cause.** Admission used only the disk's level, which lags behind flushes, measurements and reports.

**Fix.** A shard takes, per second, at most a sixth of the free space that a quorum has above the exhausted level, divided by the
shard count. Unlike the fixed rates that were tried before, this has no threshold at which queued frames arrive at once. From
cluster version 3 the nodes report that space; before, a leader assumes its own.

The remaining failures were sites that had filled with puts whose deletes followed. A backlog that its target has refused for 30 s
is therefore elided.

**Cost.** With 1 GiB of such space and two shards, a node's leaders take about 170 MiB/s.

**Still open.** 2 of 32 schedules fail. In one, two ranges of a fifth of the simulated reserve each arrive at once; a real range
is at most a thirteenth. In the other, a follower that is behind becomes exhausted, and then cannot receive the deletes that would free it.

**Tests.** `BothSitesFullTest.deletesAtOneSiteResumeBothSitesOverFastLink`.
