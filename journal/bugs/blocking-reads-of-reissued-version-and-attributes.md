# Two reads blocked a shard

**Found by** 20 of 11,473 simulator seeds, from 45000000 on.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 19, such as 45000225 | During a merge, a duplicate is compared with the conflict record of its version. Nothing loaded that record | Such a write joins the document's queue, whose drain loads the record first | `ReusedIdentifierTest.loadsRecordOfReissuedVersionBeforeComparingIt` |
| 45006800 | A read without attributes loads only the content's record. A read with attributes that waited behind it ran without a load | The requests behind it are prefetched again, as those behind a write are | `PrefetchQueueTest.loadsAttributesForReadBehindReadThatLoadedOnlyContent` |
