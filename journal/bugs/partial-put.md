# A partial PUT replaced the whole body

- **Found by** an independent test of the HTTP API.
- **Symptom.** A `PUT` with `Content-Range`, such as a resumed upload, stored its fragment as the document.
- **Cause.** The header was ignored.
- **Fix.** The request gets 400, as RFC 9110 requires.
- **Test.** `DocumentApiIT.refusesPartialPut`.
