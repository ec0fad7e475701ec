# Spring Data's `save` undid a holder's delete

**Found by** an independent test of the SDKs, from reading Spring Data.

**Symptom.** An entity that was read under another client's lock had the version -1. Its `save` failed as a duplicate key, or re-created the document if the holder had deleted it.

**Cause.** `save` inserts an entity whose version is not positive, and the CAS of a locked document is `0xFFFFFFFFFFFFFFFF`, as in Couchbase.

**Fix.** A `get` of the Java SDK and, after a second independent test, its projection report `0x7FFFFFFFFFFFFFFF` for a locked body that has Spring Data's type key `_class`. The whole body is searched, because a third test showed that the Java SDK's own rewrite moves that key. A write with that CAS is treated as one with the sentinel.

**No fix is possible without `_class`** while a locked document reports the documented sentinel. Spring Data 6.2.0 sets no user agent, and reads
with the SDK's plain `get`. The server can act at two requests:

| Request | Two histories with the same bytes |
|---|---|
| The `get` | A plain Java program must receive `0xFFFFFFFFFFFFFFFF`, and Spring Data a positive CAS |
| The `insert` after the holder's delete | The `save` of the stale entity must fail, and that of a new entity with the same fields must succeed. The version is not part of the body |

A positive CAS for every Java client would close it, but break each program that tests for the sentinel, as `JavaSdkIT` does.

**Tests.** `ApplicationCompatibilityIT.springDataSavesNoEntityThatItReadUnderAnotherLock`, `LockedCasTest`. Its `reportsCasThatSpringDataTakesForExistingDocument` is expected to fail.
