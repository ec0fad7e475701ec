# A repeated `init` overwrote the authority's key

- **Found by** an independent test of the operator's procedures.
- **Symptom.** With the three files that the manual named, `init` exited with 0 and replaced `ca-key.pem`. The next restarted node could not rejoin.
- **Cause.** A missing `ca.pem` or `credentials.json` was taken for a new cluster.
- **Fix.** Beside the authority's key, either missing file is an error before anything is written.
- **Test.** `DeploymentDirectoryTest.replacesNoSecretIfFileIsMissing`.
