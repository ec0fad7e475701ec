# The full size again, for release 0.4.0

**Questions, written before the run.** [The first run](full-size-0.4.0.md) left three that only 96 machines can answer.

1. Do 2 x 48 nodes carry 600,000 writes/s per site without a failed request or a late deferred write? Its clients were overloaded, so it could not tell.
2. Does a node that is away for 180 s now catch up from the log, with 400 million documents on these disks? Retention has changed since.
3. Does a returning rack still cause failed requests? The handover of leaderships has changed since.

It has twice as many clients, of half the size and with one thread each.
