# Imports and writes were confused

Independent tests of the KV port found both directions.

- A `mutateIn` without a CAS set a path to its present value and stamped a local attribute. It counted as an import, so an older write
  from the other site replaced it. Its token named the previous write, whose verdict was `applied`.
- A `mutateIn` of only a local attribute, with upsert semantics, created `{}` and overwrote the other site's new document. Its token was 0.

An identical body now makes an import only with a CAS or a lock token. An edit of only local attributes fails on an absent
document, whatever its store semantics. The token is 0 whenever the outcome is an import.

Tests: `BodyTransformTest.treatsPatchThatKeepsBodyAsImportOnlyWithCas` and `AttributeTest.createsNoDocumentByImport`.
