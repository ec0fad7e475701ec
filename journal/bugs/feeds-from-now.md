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

## Clients that list kinds without `start`

The released importer is one, and fails on any other line. From cluster version 3, the cursor of such a client's first line embeds
the cursors of the other partitions. A client keeps only a partition's last cursor, so that partition's later lines repeat each one
until its own partition has had a line. The response can then be truncated at an isolated node too. It costs about 15 KB per line of
one partition while 1,023 others are idle.

**No fix is possible before the first line.** Client A starts at `now`, gets no line and disconnects. A document is written. In one
history A reconnects, and in the other a new client B starts. Both send the same bytes, but A must get the write and B must not.
Only a line could distinguish them, and A has asked for none. The same holds for a request that omits the embedding cursor.

Tests: `ChangeFeedIT.deliversWriteBetweenTwoRequestsFromNow`, `resumesAllPartitionsFromLastLineOfOneIfKindsOmitsStart`,
`clientLeavesNodeThatIsCutOff`; `deliversWriteBetweenTwoRequestsFromNowIfKindsOmitsStart` is expected to fail.

## Start lines for every client

The argument above holds only while a client may decline the line. Each partition that starts at `now` therefore gets its `start`
line whatever `kinds` says, as `lost` lines already did, and these lines precede all changes. A client that stores the cursor of
every line needs no change; one that expects a key on every line must skip them.

Refusing `now` with 400 unless `kinds` lists `start` was rejected: it would stop every such client, including those that the
extra lines simply correct.

No cursor embeds others any more, which removes up to 15 KB per line and the responses that waited at an isolated node. A stored
cursor that embeds others is still accepted, and each embedded one is returned in a `start` line.

Tests: `deliversWriteBetweenTwoRequestsFromNowIfKindsOmitsStart` passes; `resumesAllPartitionsFromCursorsThatEarlierReleaseEmbeddedInOne`.
