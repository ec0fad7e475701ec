# `ok-to-stop` passed with known damage unrepaired

**Found by** an independent test of the storage.

**Symptom.** After a node lost a segment file, `data_damaged` cleared and `ok-to-stop` passed with 41,605 of 80,000 records unrepaired. Faults on the next nodes then lost documents.

**Cause.** The status counted only running searches. A partition queues 1,024 damaged positions, and the rest were dropped until the next evacuation, 10 s later. Records behind 1,024 lost ones could stay unreported for ever.

**Fix.** The count includes queued positions, records that did not fit, and each damaged segment or RocksDB database whose damage is not yet located. `DamageReport` resumes where the queue was full, as soon as it has drained.

**Cost.** `ok-to-stop` fails for longer, until the repair really ends.

**Test.** `SegmentDamageTest.countsEveryDamagedRecordUntilItIsPolled`.
