import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The log is the store: its segments hold documents until the cleaner needs their space. */
final class LogStore extends Store {
    LogStore(Path directory) {
        super(directory);
    }

    @Override
    void sealLogSegment(Segment segment) throws IOException {
        writeSegment(segment, Counter.LOG_BYTES);
        if (Settings.SORT_AGE_PERCENT > 0) {
            for (Segment other : List.copyOf(sealedSegments)) {
                if (other.isLog && isOlder(other, Settings.SORT_AGE_PERCENT)) {
                    rewriteSegments(List.of(other), Counter.CLEANER_WRITTEN_BYTES);
                }
            }
        }
    }

    @Override
    boolean isLogIndexed() {
        return true;
    }

    @Override
    boolean isCleanable(Segment segment) {
        return !segment.isLog || isOlder(segment, Settings.RETAINED_PERCENT);
    }

    private boolean isOlder(Segment segment, int agePercent) {
        return writeCount - segment.sealTime >= (long) Settings.KEY_COUNT * agePercent / 100;
    }
}
