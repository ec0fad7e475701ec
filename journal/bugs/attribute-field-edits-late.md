# Queued edits inside an attribute landed late

**Found by** an independent test of locks, without any fault.

**Symptom.** Behind 2,500 requests that each set 16 fields of a 57 KB attribute, a replicated write landed 50 s after the unlock.

**Cause.** Each edit parsed the whole attribute, at about 22 ns per byte, and the queue charged nothing for parsing.

**Fix.** A request's edits inside one attribute share one pass, which the queue charges like that of a path edit.

**Tests.** `RewriteCostTest.parsesAttributeOnceForAllEditsOfRequest`, `chargesEditInsideAttributeForItsParsing`.
