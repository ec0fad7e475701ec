# A node's drift outlived its correction

An independent test of replication let one clock drift to +6.4 s and corrected it to -0.3 s. The node kept dating writes 4.8 s ahead,
without an alert: its wall clock was beyond the bound from its running time, which was within the bound of the site's time.

If both are within the bound of the site's time, the running time now takes the site's time, and from there follows the wall clock.

Test: `SiteClockTest.followsCorrectionToOtherSideOfSiteTime`.
