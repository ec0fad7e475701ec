# Feed clients sent "now" twice

Independent tests found that `importer --from-now` missed writes at a failover, and that `conflicts follow` missed records
after an early restart. Both sent `now` again for each partition without a cursor, and the change feed gave no cursor before
a partition's first change.

The change feed now has `start` lines. A client must list that kind, because released clients expect a key on every line. Both
commands ask for `now` once, and `follow` saves the cursors before it prints. If that request fails, the importer exits, and
`follow` reads the site from its oldest record.

Tests: `ImporterIT.importerFromNowImportsItsShareOfWritesDuringFailover`,
`DocumentCommandsIT.followerSavesItsStartBeforePrintingAnyRecord`.
