# An emptied site waited for a removed node

An independent test replaced a node and later started the site from empty disks. Every read got 503, because a
bootstrap needs the report of every initial member.

`EmptyPartitionStarter` now starts such a partition as `cluster recover` would. It requires the other site's member table,
and a report from every member that it knows no history of the partition. The partition still serves only after its copy.

Test: `RecoveryPlannerTest.startsPartitionWithoutRemovedInitialMemberOnlyIfNoNodeKnowsItsHistory`.
