# `withExpiry` failed for flags of 2^31 and more

- **Found by** an independent review of the KV protocol, and confirmed with the Java SDK.
- **Symptom.** `get` with `withExpiry` threw `NumberFormatException`.
- **Cause.** The SDK looks up `$document.flags`, which is unsigned, and parses it as a signed integer. The Node.js SDK does not ask for the flags.
- **Fix.** The Java SDK gets the signed value in a lookup of exactly `$document.exptime`, `$document.flags` and the body, in that order.
- **Cost.** A Java application's own lookup of those three paths gets the signed value too.
- **Test.** `JavaSdkAttributeIT.readsFlagsWithSignBitTogetherWithExpiry`.
