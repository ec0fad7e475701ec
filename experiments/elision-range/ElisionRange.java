// Measures the link bytes per write of an elided backlog, with the product's ranges and with one range per partition.
// Run from the repository's root, after a build:
//
//   java -cp 'distribution/target/lib/*' --enable-native-access=ALL-UNNAMED experiments/elision-range/ElisionRange.java
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.MutationViews;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.replicator.wire.Message;
import io.twinsite.replicator.wire.PayloadEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

final class ElisionRange {
    static final int PARTITION_COUNT = 1024;
    static final int WRITES_PER_SECOND = 300_000;
    static final int WRITE_COUNT = 120 * WRITES_PER_SECOND;
    static final long TIMESTAMP_COUNTER_MASK = 0xFFFF;
    static final Content COMPRESSED_BODY = new Content(0, 1, new byte[260], Attributes.EMPTY);

    void main() {
        IO.println("key_count zipf_exponent bytes_per_write_in_ranges bytes_per_write_in_one_range");
        for (double exponent : new double[] {0, 0.99}) {
            for (int keyCount : new int[] {10_000, 50_000, 250_000, 1_000_000, 10_000_000}) {
                long rangeBytes = 0;
                long wholeBytes = 0;
                for (int[] keyRanks : sampleWrites(keyCount, exponent)) {
                    List<Mutation> log = createLog(keyRanks);
                    rangeBytes += measureLinkBytes(log, MutationRanges.MAX_ENTRY_COUNT);
                    wholeBytes += measureLinkBytes(log, WRITE_COUNT);
                }
                IO.println("%d %.2f %.1f %.1f"
                        .formatted(
                                keyCount,
                                exponent,
                                (double) rangeBytes / WRITE_COUNT,
                                (double) wholeBytes / WRITE_COUNT));
            }
        }
    }

    /** Returns, for each partition, the ranks of the keys that it writes. */
    List<int[]> sampleWrites(int keyCount, double exponent) {
        double[] weights = IntStream.rangeClosed(1, keyCount)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        var partitions =
                Stream.generate(IntStream::builder).limit(PARTITION_COUNT).toList();
        new SplittableRandom(1).doubles(WRITE_COUNT, 0, weights[keyCount - 1]).forEach(sample -> {
            int rank = Math.abs(Arrays.binarySearch(weights, sample) + 1);
            partitions.get(rank % PARTITION_COUNT).add(rank);
        });
        return partitions.stream().map(builder -> builder.build().toArray()).toList();
    }

    List<Mutation> createLog(int[] keyRanks) {
        var log = new ArrayList<Mutation>();
        long intervalNanos = TimeUnit.SECONDS.toNanos(WRITE_COUNT / WRITES_PER_SECOND) / keyRanks.length;
        long timestamp = 0;
        for (int rank : keyRanks) {
            long sequence = log.size() + 1;
            timestamp = Math.max(timestamp + 1, (sequence * intervalNanos) & ~TIMESTAMP_COUNTER_MASK);
            var version = new Version(timestamp, Site.EAST);
            var vector = VersionVector.EMPTY.withVersion(version);
            log.add(new Mutation(
                    sequence, Mutation.Kind.PUT, Key.of("shipment::" + rank), version, vector, COMPRESSED_BODY, 0));
        }
        return log;
    }

    long measureLinkBytes(List<Mutation> log, int rangeLength) {
        long sizeBytes = 0;
        for (int start = 0; start < log.size(); start += rangeLength) {
            List<Mutation> range = log.subList(start, Math.min(log.size(), start + rangeLength));
            var encoder = new PayloadEncoder(Site.EAST);
            var elided = MutationViews.of(MutationRanges.omitReplacedBodies(range, Mutation.Kind.ELIDED));
            encoder.addMessage(new Message.Batch(0, elided));
            sizeBytes += encoder.getSizeBytes();
        }
        return sizeBytes;
    }
}
