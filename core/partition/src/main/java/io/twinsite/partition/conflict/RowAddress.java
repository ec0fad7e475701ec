package io.twinsite.partition.conflict;

import io.twinsite.partition.state.Table;

@SuppressWarnings("ArrayRecordComponent")
record RowAddress(Table table, byte[] key) {}
