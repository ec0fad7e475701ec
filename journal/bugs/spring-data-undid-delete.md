# Spring Data's `save` undid a holder's delete

**Found by** an independent test of the SDKs, from reading Spring Data.

**Symptom.** An entity that was read under another client's lock had the version -1. Its `save` failed as a duplicate key, or re-created the document if the holder had deleted it.

**Cause.** `save` inserts an entity whose version is not positive, and the CAS of a locked document is `0xFFFFFFFFFFFFFFFF`, as in Couchbase.

**First fix, in 0.3.0.** The Java SDK's `get` and projection reported `0x7FFFFFFFFFFFFFFF` for a locked body that contained Spring
Data's type key `"_class"`, and a write with that CAS was treated as one with the sentinel. It missed documents that other
programs wrote, and applications with another type key: Spring Data maps any JSON object to an entity. It also searched up to 20 MiB per read, and
the CAS depended on user data.

This journal then called a complete fix impossible. The argument holds: Spring Data 6.2 sets no user agent and reads with the SDK's plain
`get`, and its `insert` of a stale entity has the same bytes as that of a new one. But it assumed that a plain Java program must
receive `0xFFFFFFFFFFFFFFFF`. Rule 5 needs that value only in the replicator's metadata read, and the SDK compares a CAS with nothing
but 0.

| Option | Result |
|---|---|
| Remember per connection which keys were read while locked, and refuse their next `insert` | Unsound: the version outlives the connection and the leader, and a legitimate `insert` fails |
| Report the document's real CAS | Safe, because lock tokens are separate. But a read no longer shows a lock, and a CAS loop would join the queue for up to 30 s instead of failing within 1 s |
| Report `0x7FFFFFFFFFFFFFFF` to every client | Also breaks Node.js and HTTP clients, which gain nothing |
| **Report `0x7FFFFFFFFFFFFFFF` to the Java SDK's `get` and `lookupIn`, for every body** | Chosen |

**Cost.** A Java program that compares the CAS of a `get` with -1 must accept `Long.MAX_VALUE` too, or call `exists`. One that is not changed takes
a locked document for an unlocked one, and its conditional write fails as before, so no data is at risk. The audit's SDK client and two
integration tests were such programs.

**Tests.** `ApplicationCompatibilityIT.springDataSavesNoEntityThatItReadUnderAnotherLock`, with and without `_class`, and `LockedCasTest`.
