# A holder can make queued edits inside an attribute late

**Found by** an independent review of the [charge for such edits](attribute-field-edits-late.md).

**Symptom.** Edits inside a small local attribute are admitted at almost no charge. If the holder then enlarges it to 60 KB, each one parses that text. At the measured 22 ns per byte, about 7,500 of them take 10 s, and a queue admits 100,000.

**Cause.** The charge uses the attribute's size at admission, and the holder's write goes ahead of the queue.

**Not fixed.** Charging each such edit for 64 KiB would refuse ordinary imports beyond about 2,700 per shard. Refusing the holder's write would break its own guarantee. A fix must share one parse among consecutive queue entries.

**Test.** `RewriteCostTest.boundsDrainOfEditsInsideAttributeThatHolderEnlarges` is expected to fail.
