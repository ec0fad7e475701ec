# The baseline

The baseline is commit ae6333e216d0: RocksDB, raw bodies, G1 and unpaced turns. Its demo passed from a fresh clone.

On 12 server cores, `bench --concurrency 2048` gave 42,443, 55,492 and 58,592 writes/s, at 245, 189 and 182 µs of CPU per write. docs/performance.md has the method and the comparison.

The first demo run, two commits earlier, had failed. Four demos sharing 20 cores reproduced failures, and all that we read were late deferred writes. The checker assumed that a replicated write arrives within 5 s, so it counted catch-up after the link cut as lock delay. It now observes the arrival with a marker write.
