# A clock correction aged conflict records

An independent test of replication recorded conflicts while a site's clocks were 10 days behind. Within a minute of the
correction, `conflict_retention=7d` purged them, because it compared their dates with the corrected time.

Dating records with the other site's time fails if both sites are wrong, and `FloorLimit` forgets a step after 7 to 14 days,
sooner than many retentions. So `ConflictAges` stores the offset between detection times and the partition's elapsed-time
clock for each range of records, and a purge by age needs the age to have passed on that clock too.

The rows exist from cluster version 3. Older records were still purged early once `FloorLimit` had forgotten the step, so
within a minute of the activation they get one row with the limit's offset. A step that it forgot before then left no trace.
Downtime does not count as age. A partition that holds records logs a clock reading every 10 minutes.

Test: `ConflictLogTest.retentionCountsFromDetectionDespiteClockCorrection`.
