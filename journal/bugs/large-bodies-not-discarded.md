# The backlog budget discarded no large body

**Found by** a review of the [elision of large documents](large-body-elision.md).

**Symptom.** During an outage, the versions of one document of 8 MiB or more filled the disk although the backlog was over
`backlog_disk_budget`. Local writes then failed because of the link.

**Cause.** A body is discarded only if its successor is in the same range, and a range closed at 8 MiB.

**Fix.** The budget uses the sender's ranges, which count only the large bodies that remain, up to 28 MiB. One commit discards
8 to 28 MiB of them, because each replica reads a body to remove it. The last range is read again once the log has grown by an
eighth of that range's bytes, instead of its entries.

**Still open.** Documents of one partition that alternate and together exceed 28 MiB keep all their bodies, for the reason in
[that page](large-body-elision.md).

**Test.** `BodyDiscarderTest`.
