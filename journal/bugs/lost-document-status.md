# A lost document made the Java SDK close its connection

**Found by** an independent test of the SDKs.

**Symptom.** A read of a lost document hung until its timeout, and other requests on the connection were canceled with an unknown outcome.

**Cause.** The Java SDK takes status `0x84` for a broken connection.

**Fix.** A client that negotiates extended errors, as the SDKs do, gets `0x7e84`, which the error map describes. Other clients still get `0x84`.

**Cost.** A program that negotiates that feature and compares the status with `0x84` must accept both.

**Tests.** `KvRoutingTest.reportsLostDocumentToSdksWithStatusOfErrorMap`, and `JavaSdkLostDocumentIT` with the SDK itself.
