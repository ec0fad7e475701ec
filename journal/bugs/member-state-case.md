# A rolled-back node could not read its member list

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After a drain during an upgrade, release 0.1.1 refused `members.json` and did not start.
- **Cause.** Release 0.2.0 began to write every configuration enum in lower case.
- **Fix.** A member's state is written in upper case, which every release reads.
- **Test.** `MemberFileTest.writesStateAsFirstReleasesReadIt`.
