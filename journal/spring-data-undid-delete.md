# Spring Data's `save` undid a holder's delete

**Found by** an independent test of the SDKs, from reading Spring Data.

**Symptom.** An entity that was read under another client's lock had the version -1. Its `save` failed as a duplicate key, or re-created the document if the holder had deleted it.

**Cause.** `save` inserts an entity whose version is not positive, and the CAS of a locked document is `0xFFFFFFFFFFFFFFFF`, as in Couchbase.

**Fix.** A `get` of the Java SDK and, after a second independent test, its projection report `0x7FFFFFFFFFFFFFFF` for a locked body that has Spring Data's type key `_class`. The whole body is searched, because a third test showed that the Java SDK's own rewrite moves that key. A write with that CAS is treated as one with the sentinel.

**Still open.** A document without `_class` keeps the sentinel. Spring Data sends the same handshake, `get` and `insert` as any other Java program, so the server cannot tell them apart, and programs may compare a CAS with the documented value. Refusing the insert would be a wrong answer for an absent document.

**Tests.** `ApplicationCompatibilityIT.springDataSavesNoEntityThatItReadUnderAnotherLock`, `LockedCasTest`. Its `reportsCasThatSpringDataTakesForExistingDocument` is expected to fail.
