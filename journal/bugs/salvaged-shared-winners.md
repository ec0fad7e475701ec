# Salvage copied a shared winner for each loser

An independent test of [salvage](discarded-replicas.md) let 1,000 writes lose to one write of 1 MiB. The node that returned
after `cluster recover` wrote 1 GB, or exhausted its heap of 384 MiB.

A winner that was only in the log was decoded for each record, outside the page's size limit. The pending file and the
reinsertion also stored a copy for each record.

Consecutive records of a page, which has up to 256, now share their winner in memory and in the file. Reinserted records
share a copy as new ones do. The forwarder still sends the winner with each record, which costs time but no space.

Tests: `SalvageReinsertionTest.sharesWinnerOfConsecutiveRecords`, `SalvageDirectoryTest`.
