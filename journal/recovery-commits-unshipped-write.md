# A write that a forced recovery commits can get no verdict

**Found by** simulator seeds 31008560 and 31010544, at 64bc2997.

**Symptom.** A leader is isolated with an uncommitted write, and the other two nodes go on and then fail. `cluster recover` on the
former leader commits the write, and with the link down clients can read it. The merge replaces it by a later write without a
conflict record. Its client never got an acknowledgement.

**Cause.** The replaced stream starts after the survivor's last sequence. The other site's checkpoint is beyond that, from the
later leader's different writes, so it never receives this one.

**Not fixed.** Sending everything after the survivor's commit index again would record acknowledged writes that were applied and
replaced since, and so change their verdicts. An exact start needs each leadership's first sequence in the stream's handshake, and a
history of those at the target. That was not built.

**Test.** `UncommittedWriteRecoveryTest`, which is expected to fail. Such seeds fail with `is_committed_by_recovery=true`.
