# A restore did nothing while the mistake was in transit

**Found by** an independent test of the operator's tools. 50 documents were deleted at west with the link cut. A restore at
east found them identical and exited with 0, and the deletes then reached both sites.

**Cause.** An empty plan ended the command before it waited for the other site.

**Fix.** It waits and compares again, like any other restore, and so exits with 1 if the link is down or a document changed.

**Test.** `BackupIT.restoreWithEmptyPlanWaitsForMistakeInTransit`.
