# A restore stopped halfway during an upgrade

An independent test restored at a site that ran 0.2.0, while the other site had queued writes. It failed with "unknown query parameter".

`OtherSiteGuard` looked queues up with `omit_conflicts`, which 0.2.0 refuses. It now repeats a refused lookup without the parameter, at the
cost of a second request and a longer response.

Test: `OtherSiteGuardTest.checksQueueThroughNodeOfEarlierRelease`.
