# A damaged length made a shard read beyond a record

**Found by** the simulator: seed 205 at 92a4264f.

**Symptom.** After a bit flip, a shard waited for the disk although the record had been prefetched.

**Cause.** `RecordCodec` limited a head's length only by the segment, and copied that many bytes before it verified the checksum.

**Fix.** A read through the index also limits it by the size in the record's location.

**Test.** `SegmentDamageTest.readsNothingBeyondRecordWhoseHeadLengthIsDamaged`.
