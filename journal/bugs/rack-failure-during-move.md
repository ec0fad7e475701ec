# One rack's failure blocked moving partitions

An independent test of recovery stopped a rack while a node was being added to it. About 30 of 256 partitions blocked,
because the rack held the old and the new replica: two of four voters.

From cluster version 3, the promotion names the two voters that stay as tie-breakers, which form a quorum by themselves. They
overlap every three of the four voters, and every majority before and after the move. They do not overlap every majority
after the removal of one of them, so that takes a further entry which ends their role.

Tests: `RackFailureTest`; the restarted-replica model, with the mutant `REMOVE_TIE_BREAKER`.
