package io.twinsite.storage;

/** Reports damage that is confined to one partition's state. Its replica must be rebuilt; the others are unaffected. */
public final class DamagedPartitionException extends CorruptionException {
    private static final long serialVersionUID = 1L;

    private final int partition;

    public DamagedPartitionException(int partition, String message) {
        super(message);
        this.partition = partition;
    }

    public DamagedPartitionException(int partition, String message, Throwable cause) {
        super(message, cause);
        this.partition = partition;
    }

    public int getPartition() {
        return partition;
    }
}
