# Store semantics created no parents of attribute paths

- **Found by** an independent review of the KV protocol, and confirmed on real processes.
- **Symptom.** A `mutateIn` of the attribute `owner.address.city` with upsert or insert semantics failed with "path not found".
- **Cause.** Those semantics implied `createPath` only for paths in the body. In Couchbase they imply it for every path.
- **Fix.** They imply it for attributes too.
- **Test.** `JavaSdkAttributeIT.storeSemanticsCreateParentsOfAttributePaths`.
