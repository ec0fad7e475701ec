# A page omitted the second record of a shared version

- **Found by** an independent test of the [records of a shared version](shared-version-loses-record.md).
- **Symptom.** `GET /v1/conflicts?key=K&limit=1` returned one of two records with the same ID, and then no further page.
- **Cause.** A cursor in key order names the ID but not the site, so it covered both records.
- **Fix.** A page does not end between them.
- **Cost.** Such a page exceeds `limit` by one record.
- **Limit.** A request by ID returns the answering site's record. By the code, an export of one key can still omit the second record if its first page, of 1 MiB, ends between the two; that was not run.
- **Test.** `ConflictMergerTest.endsNoPageBetweenRecordsOfEqualPosition`.
