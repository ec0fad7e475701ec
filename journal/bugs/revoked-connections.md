# Open connections outlived a password change

- **Found by** an independent test of the HTTP API.
- **Symptom.** A conflict feed delivered bodies that were written after its password was changed.
- **Cause.** Credentials were checked only at the start of a request or a KV connection.
- **Fix.** A change of a user notifies its connections. HTTP resets a stream, and KV refuses requests and closes. An application that keeps the old password now loses its connections at once.
- **Test.** `HttpAdmissionTest.endsStreamOnlyWhenItsOwnUserChanges` and `KvAdmissionTest.refusesRequestsAndClosesAfterPasswordChange`.
