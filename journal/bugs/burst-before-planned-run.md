# A burst kept a planned run from starting

**Found by** simulator seed 34001868 at 0134858e, as "a partition is busy 60 s after the faults ended", although no fault had started.

**Cause.** The harness was wrong. A run with only planned handovers first waits until the cluster is quiescent. The seed's flood began
during that wait, and its clients kept renewing locks of up to 30 s, because nothing had told them to stop.

**Fix.** A burst that becomes due during this wait starts after it. It has the same requests, and now runs under `PlannedHandovers` and
the clients' timeout too. Runs with failures still have bursts during the first boot.

**Test.** `WorkloadTest`.
