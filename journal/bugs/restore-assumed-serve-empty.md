# A restore skipped its check of the other site without `site serve-empty`

An independent test of backups started two empty sites, cut the link and restarted east. West acknowledged a write. `backup restore` at
east exited with 0, and its body replaced that write when the link returned.

Any new leader of a partition that had exchanged no mutation reported that it served alone, and a restore trusts that report.

`site serve-empty` now logs a reserved branch ID, and only that ID counts. Earlier releases read it as an ordinary branch. A site that
began to serve alone under an earlier release needs `--ignore-other-site` for a restore.

Tests: `EmptyPartitionTest.restartAfterHandshakeWithoutMutationsIsNotServingAlone` and `servesAloneOnlyFromOverrideUntilHandshake`.
