# A lock ignored `If-Match`

An independent tester found by reading the code that `POST .../lock` ignored `If-Match`, so a client could lock a document that had changed since
its read, and overwrite the change with the token. `DELETE` with `If-None-Match: *` wrote a tombstone for an absent key, which could beat a creation at the other site.

A lock whose document fails `If-Match` is now released again and answered with 412. Both requests refuse `If-None-Match`.

A second independent test showed that other clients saw that short lock. The condition is now also checked by a read before the
lock, so only a write between the two still causes one.

Tests: `DocumentApiIT.lockAndDeleteIgnoreNoCondition`, `lockWithStaleConditionIsInvisibleToReaders`.
