package io.twinsite.partition.compression;

import io.twinsite.model.Key;

/** The start of a body that was written to {@code key}. */
@SuppressWarnings("ArrayRecordComponent")
record BodySample(Key key, byte[] body) {}
