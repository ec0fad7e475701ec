# A deposed leader called an incomplete conflict log complete

Two independent tests paused a node, created conflicts, and queried the node as it resumed. Listings, exports and both
feeds ended normally without acknowledged records, and a lookup answered 404.

These queries trusted `Partition.isLeader`. They now follow a read-index (`LocalReplicas.confirmLeaders`), which costs one
round trip within the site for each page. Only the polls of an open `follow` response skip it: they claim no end, and a later
poll delivers what a stale one lacked.

Test: `ConflictApiIT.leaderWithoutMajorityClaimsNeitherCompletenessNorAbsence`.
