# Replicated attributes made a document uneditable

An independent test set 40 KB of local attributes at one site and 40 KB of user attributes at the other. A replicated write is never
refused, so their sum exceeded 64 KiB, and every later edit, increment and import failed at the first site.

While a document's sum is beyond the limit, the limit now applies to each kind separately.

Test: `AttributeTest.keepsDocumentEditableAfterReplicationHasExceededAttributeLimit`.
