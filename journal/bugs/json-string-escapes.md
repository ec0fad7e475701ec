# Escapes in JSON strings broke projections and unique arrays

Independent tests of the SDKs found two wrong answers.

- A field name with an unpaired surrogate escape, as `JSON.stringify` writes for a truncated emoji, made the body "not JSON",
  because Jackson rejects such a name. The scanner now parses a copy with those escapes masked, and decodes names from the
  original. That costs one more pass over the bytes.
  A Node.js projection of such a body returned null, because that SDK ignores the status of each path. A lookup of only body
  paths now fails as a whole.
- `arrayAddUnique` compared raw text, so `"K\u00f6ln"` and `"Köln"` were both added. Strings with escapes are now decoded first.

Tests: `JsonPatchTest.appliesEditToOriginalText` and `JavaSdkAttributeIT.failsWholeLookupOfBodyThatCannotBeParsed`.
