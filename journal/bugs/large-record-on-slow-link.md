# One large record made the other site's listing fail

An independent test of the HTTP API listed a record with two 20 MiB bodies over a link of 50 Mbit/s. The transfer took longer
than the 5 s limit of every query, so each listing and export failed.

Conflict queries to the other site now wait for up to 10 minutes while the connection is open and the leader unchanged, and an
export sends spaces meanwhile. A query that meets a newly cut link returns after 12 s instead of 5 s.

`conflicts list` still gave up after its own 90 s, which that record needs at 4 Mbit/s. It now outwaits the node.

Tests: `ConflictApiIT.listsRecordThatTakesLongToCrossLink`, `ConflictQueriesTest`.
