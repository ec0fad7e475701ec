# Three open cases of the salvage

**Found by** reviews of the salvage, and confirmed by the tests below. None is fixed.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| Of a key's unshipped writes that all lost to the other site, only the last gets a record, if this site has written the key again | `SalvagedWriteResolver` skips a replaced write that has a successor. The vector does not tell whether that successor landed or lost | Judge a key's writes together | `SalvageReinsertionTest.recordsReplacedUnshippedWriteThatLostToOtherSite` |
| A conflict record that was purged after the recovery returns | A purge leaves no trace of a record's identity | Keep the purges' filters and cutoffs, with the lineage | `SalvageReinsertionTest.reinsertsNoPurgedConflictRecord` |

A single write that lost before a later local write gets its record: `recordsUnshippedWriteThatLostToOtherSiteBeforeLaterLocalWrite`.
