# One forced recovery switched off a site's checkers

**Found by** a review of the changes to fault tests. After a forced recovery or a rebuild of one partition, and as soon as
two nodes were stopped, the simulator's safety checkers skipped the whole site, and `ExactlyOneVerdict` both sites.

**Fix.** A disaster now names its partitions, and stopped nodes are none until a recovery is forced. `RaftSafety` stays on
everywhere, per history and recovery epoch.

**Not fixed.** Linearizability, locks and write outcomes are still unchecked in a partition that has gone backward.
