# A write that a forced recovery committed got no verdict

**Found by** simulator seeds 31008560 and 31010544, at 64bc2997.

**Symptom.** A leader was isolated with an uncommitted write, and the other two nodes went on and then failed. `cluster recover` on the
former leader committed the write, and with the link down clients could read it. The merge replaced it by a later write without a
conflict record. Its client never got an acknowledgement.

**Cause.** The replaced stream started after the survivor's last sequence. The other site's checkpoint was beyond that, from the
later leader's different writes, so it never received this one.

**Fix.** A leader's first handshake names the previous branch and its last sequence, and the target stores that (`InboundBranches`).
When the stream is replaced, the target lowers its checkpoint to the start of the first branch that the survivor lacks. It therefore
receives exactly the diverging mutations. Sending everything after the survivor's commit index would have recorded acknowledged
writes that were applied and replaced since. The fix needs cluster version 3 at the time of the later leader's handshake.

**Cost.** A new form of the handshake message. For each leadership at the other site, a partition commits one entry before it
answers, and keeps a row of about 25 bytes.

**Tests.** `UncommittedWriteRecoveryTest` and `verification/reproductions/recovery_commits_unsent_write.py`.
