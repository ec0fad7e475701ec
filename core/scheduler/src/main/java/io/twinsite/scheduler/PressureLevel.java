package io.twinsite.scheduler;

/** How much work a shard must put off. Each level includes the ones before it. Raft's messages never wait. */
public enum PressureLevel {
    NORMAL(0),
    /** Work that nobody waits for yields: scans, sweeps, snapshot chunks, and a stream's backlog beyond its guaranteed rate. */
    ELEVATED(1),
    /** New client requests wait in the admission queue, or are refused. Acknowledged writes still replicate. */
    HIGH(2),
    /** The other site's mutations wait too, and this shard's followers acknowledge nothing. */
    CRITICAL(3);

    private final int number;

    PressureLevel(int number) {
        this.number = number;
    }

    /** Returns the level as a metric. */
    public int getNumber() {
        return number;
    }

    public boolean isAtLeast(PressureLevel level) {
        return number >= level.number;
    }
}
