package io.twinsite.server.verify;

import io.twinsite.storage.ScanOrder;

/** The scan positions in {@code [start, end)}. */
record PositionRange(long start, long end) {
    static final PositionRange ALL = new PositionRange(ScanOrder.START, ScanOrder.END);
}
