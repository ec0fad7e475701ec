# A repeated `init` overwrote the authority's key

- **Found by** an independent test of the operator's procedures.
- **Symptom.** With the three files that the manual named, `init` exited with 0 and replaced `ca-key.pem`. The next restarted node could not rejoin.
- **Cause.** A missing `ca.pem` or `credentials.json` was taken for a new cluster.
- **Fix.** `init` refuses an identity without credentials, and half an authority, before it writes anything. A first version tested only beside the authority's key, which an independent test got around.
- **Test.** `UsageIT.repeatedInitGeneratesNoMissingSecret`.
