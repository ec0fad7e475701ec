# A backup could not be restored into a single site

An independent test of backups lost both sites, started one with `site serve-empty`, and restored into it. The restore stopped at
the first document with user attributes and flags other than JSON's.

A site alone stays at cluster version 1, which refused such a write, because a leader of release 0.1 would ignore its flags. The
version must not rise there: the other site may be intact and run an older release. The write now uses a procedure that old leaders
lack, and its log entry needs no new format. Only its queueing behind a lock still does, and gets a retryable refusal.

Test: `EmptySiteIT.firstSiteServesAloneAndSecondSiteJoinsWithoutCommand`.
