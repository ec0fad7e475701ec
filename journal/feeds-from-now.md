# Feed clients sent "now" twice

Independent tests found that `importer --from-now` missed writes at a failover, and that `conflicts follow` missed records
after an early restart. Both sent `now` again for each partition without a cursor, and the change feed gave no cursor before
a partition's first change.

The change feed now has `start` lines. A client must list that kind, because released clients expect a key on every line. Both
commands ask for `now` once, and `follow` saves the cursors before it prints. If that request fails, the importer exits, and
`follow` reads the site from its oldest record.

Tests: `ImporterIT.importerFromNowImportsItsShareOfWritesDuringFailover`,
`DocumentCommandsIT.followerSavesItsStartBeforePrintingAnyRecord`.

## Plain clients

A client without `kinds` still missed changes, and waited at an isolated node. It now gets `start` lines too. They have a null
`key` and no `version`, like the `lost` lines that release 0.2.0 documents.

Still open for a client that lists kinds without `start`, as the released importer does, which fails on any other line. Until it
has had a line, its second request equals a new client's first, so only a line can fix it. Putting all partitions' cursors into one
line's `cursor` would cover the later time, but each line of that partition would need about 15 KB.

Tests: `ChangeFeedIT.deliversWriteBetweenTwoRequestsFromNow`, `clientLeavesNodeThatIsCutOff`;
`deliversWriteBetweenTwoRequestsFromNowIfKindsOmitsStart` is expected to fail.
