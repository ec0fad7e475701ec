# `conflicts follow` exited when a site started from empty disks

- **Found by** an independent test of the clients.
- **Symptom.** The command exited with 1, for both sites, and asked for an upgrade.
- **Cause.** An empty node starts at cluster version 1, which has no conflict feed. The command took its 409 as permanent.
- **Fix.** It retries that refusal, and prints it each time.
- **First attempt.** It retried only once it had a cursor. An independent review found that it has none at its start, or with `--from-start` and an empty log.
- **Cost.** At a cluster that really is at version 1, the command waits for the upgrade instead of exiting.
- **Test.** `ConflictFollowerTest.waitsForEmptiedSite`.
