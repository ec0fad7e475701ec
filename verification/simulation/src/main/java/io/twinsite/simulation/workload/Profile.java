package io.twinsite.simulation.workload;

/** The kind of load in a run. It follows from the seed, so a seed alone reproduces its run. */
public enum Profile {
    /** Few small requests, and work takes no time. */
    LIGHT(0),
    /** Slow shards, which also get floods of requests beyond their capacity. */
    OVERLOAD(100),
    /** Some bodies are large enough to be paced, and to be fragmented under the default settings. */
    LARGE_BODIES(0);

    private static final int SEEDS_PER_CYCLE = 20;

    private final int cpuSlowdownFactor;

    Profile(int cpuSlowdownFactor) {
        this.cpuSlowdownFactor = cpuSlowdownFactor;
    }

    public static Profile ofSeed(long seed) {
        return switch (Math.floorMod(seed, SEEDS_PER_CYCLE)) {
            case 8 -> OVERLOAD;
            case 9 -> LARGE_BODIES;
            default -> LIGHT;
        };
    }

    public int getCpuSlowdownFactor() {
        return cpuSlowdownFactor;
    }
}
