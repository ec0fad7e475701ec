# A holder could make an admitted queue late

An independent test of the charges for queued writes found two actions of a holder that made them more expensive than admitted.

- The holder deleted a document of 8 MiB. Each of 10,000 imports that lost to it read the retained body, which it does not need, for 43 s in all.
  An import no longer reads it.
- The holder added 60 KB of local attributes. Each of 60,000 increments logged them again, for 20 s in all. A drain now logs them only with the
  last write of each Raft entry, which is applied atomically. No format changes.

Tests: `RewriteCostTest.readsNoRetainedBodyForImportsBehindHoldersDelete` and `logsLocalAttributesThatHolderAddsOncePerBatch`.
