# `verify` passed with five replicas

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After `cluster recover` without one node, `verify` reported identical sites.
- **Cause.** It compared the present voters, however few.
- **Fix.** A partition with fewer than three voters makes the result `incomplete`.
- **Test.** `SafetyChecksIT.verifyIsIncompleteWithFiveReplicas`.
