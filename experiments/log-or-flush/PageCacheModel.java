import java.util.ArrayDeque;

/** A CLOCK cache of segment pages. Written pages enter it; the cleaner's reads do not. */
final class PageCacheModel {
    static final int PAGE_BYTES = 4096;

    private static final byte ABSENT = 0, CACHED = 1, REFERENCED = 2;

    private record Page(byte[] states, int index) {}

    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private long pageCount;
    private long capacityPages;

    void setCapacityBytes(long capacityBytes) {
        capacityPages = capacityBytes / PAGE_BYTES;
    }

    /** Caches the range, and returns whether that needs a read. */
    boolean accessRange(Segment segment, int offset, int length) {
        boolean isMiss = false;
        for (int index = offset / PAGE_BYTES; index <= (offset + length - 1) / PAGE_BYTES; index++) {
            if (segment.pageStates[index] == ABSENT) {
                isMiss = true;
                segment.pageStates[index] = CACHED;
                pages.add(new Page(segment.pageStates, index));
                pageCount++;
            } else {
                segment.pageStates[index] = REFERENCED;
            }
        }
        while (pageCount > capacityPages) {
            Page page = pages.remove();
            if (page.states[page.index] == REFERENCED) {
                page.states[page.index] = CACHED;
                pages.add(page);
            } else if (page.states[page.index] == CACHED) {
                page.states[page.index] = ABSENT;
                pageCount--;
            }
        }
        return isMiss;
    }

    void removeSegment(Segment segment) {
        for (int index = 0; index < segment.pageStates.length; index++) {
            pageCount -= segment.pageStates[index] == ABSENT ? 0 : 1;
            segment.pageStates[index] = ABSENT;
        }
    }
}
