# An election made reads wait for the link

- **Found by** an independent test of the core under faults.
- **Symptom.** A site's nodes lost contact with each other for 3 s, and none restarted. Over a slow link, conditional writes then waited 3.6 s or got 503.
- **Cause.** A replica without a leader polls the others for reports. Each one that answered marked its history unconfirmed, as if a restarted replica had asked.
- **Fix.** From cluster version 3, the request says whether its sender is recovering. Only such a sender can bring an old disk into an election.
- **Test.** `RestartedReplicaTest.marksHistoryUnconfirmedAfterLeaderlessPeriodOnlyIfReplicaRestarted`.
