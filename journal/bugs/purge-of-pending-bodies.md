# Export and purge destroyed bodies in transit

An independent test of the runbook exported and purged the conflict log during an elided catch-up. The export was
`complete` with 1,143 of 1,600 bodies pending, the purge removed those records, and the bodies were dropped on arrival.

`complete` ignored `pending_body_count`, and the purge read only the time index. Now a pending body makes an export
incomplete, and every purge, the retention's included, retains such a record and counts it. While a partition lacks
bodies, its purge reads the records too, and is slower.

Test: `ElisionTest.purgeRetainsRecordsUntilTheirBodiesArrive`.
