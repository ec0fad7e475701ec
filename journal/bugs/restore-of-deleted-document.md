# The restore of a deleted document beat a write queued at the other site

An independent test of restores locked a document at west, deleted it at east, and queued a newer write at west. `backup restore` at east
exited with 0, and both sites ended with the backup's body.

`OtherSiteGuard` looked for queues only when it replaced a document, assuming that an absent one has no lock. But the delete itself waits
behind the other site's lock.

The guard now checks deleted and lost documents too. It costs a cross-site lookup for each of them in a partition that has a queue.

Test: `BackupIT.restoreSkipsDeletedDocumentWithWriteQueuedAtOtherSite`.
