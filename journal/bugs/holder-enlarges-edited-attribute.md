# A holder could make queued edits inside an attribute late

**Found by** an independent review of the [charge for such edits](attribute-field-edits-late.md).

**Symptom.** Edits inside a small local attribute were admitted at almost no charge. If the holder then enlarged it to 60 KB, each one parsed that text. At 1.2 to 1.4 ms per edit, about 7,500 of them took 10 s, and a queue admits 100,000.

**Cause.** The charge uses the attribute's size at admission, and the holder's write goes ahead of the queue.

**Fix.** A stored attribute is valid JSON, so `FieldLocator` finds the edited fields without parsing the others. An edit of a 60 KB attribute now takes 0.12 to 0.31 ms on a loaded machine. Every queued edit inside a local attribute is charged at least 0.34 ms, whatever the attribute's size. An independent test of that fix had the holder store an array, which was still parsed for each edit; an edit now fails on the first byte of such a value.

**Cost.** A shard queues about 17,500 such edits instead of about 400,000.

**Rejected.** Charging for the old parse of 64 KiB would refuse edits beyond about 2,700 per shard. Refusing the holder's write would break its own guarantee. A parse that consecutive entries share is lost whenever one of them fails.

**Tests.** `RewriteCostTest.boundsDrainOfEditsInsideAttributeThatHolderEnlarges` bounds the cost of an edit, and `chargesEditInsideSmallLocalAttributeForItsEnlargement` their number. The first used to compare the drain with that of a queue a third as long, which only refusing edits beyond about 4,000 could satisfy. `FieldLocatorTest` compares the results with the parser's.
