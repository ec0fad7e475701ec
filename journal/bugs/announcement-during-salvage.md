# The Raft simulator did not repeat a dropped announcement

In a run of 15,000 seeds of the Raft simulator, 4569 and 6368 did not converge. Each group had a serving leader, but
replicas that a forced recovery had abandoned stayed empty with `MAJORITY_LOST` instead of becoming removed.

The first announcement only connected the nodes. The second started the orphan's salvage, during which a replica drops
every message, so the orphan adopted the new term without the new membership. The simulator sent no third, although
`announceMembership` must be repeated while the orphan exists, as the placement controller does.

The simulator now repeats an announcement once if a salvage has started, within the same time. The product is unchanged.

Test: `MembershipChangeTest.removesOrphanByAnnouncementAfterItsSalvage`.
