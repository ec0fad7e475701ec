# `conflicts follow` exited when a site started from empty disks

- **Found by** an independent test of the clients.
- **Symptom.** The command exited with 1, for both sites, and asked for an upgrade.
- **Cause.** An empty node starts at cluster version 1, which has no conflict feed. The command took its 409 as permanent.
- **Fix.** It retries that refusal once it has a cursor of either site, which shows that the cluster has the feed.
- **Test.** `ConflictFollowerTest.waitsForEmptiedSiteOnlyIfClusterHasFeed`.
