# Idle connections took the descriptors of storage

- **Found by** an independent test of the operator's procedures.
- **Symptom.** With a limit of 1,024 descriptors, 1,024 idle connections per node stopped a site at its next file.
- **Cause.** The connection limits were constants, and a failed open is fatal.
- **Fix.** Each port takes a share of the current descriptor limit, and at its limit replaces the oldest anonymous connection. Accepting pauses while 32 connections await admission. A node with a low limit therefore accepts fewer clients.
- **Test.** `ConnectionLimiterTest` and `HttpAdmissionTest.admitsClientInPlaceOfAnonymousConnection`.
