package io.twinsite.partition.api;

import io.twinsite.model.Key;
import org.jspecify.annotations.Nullable;

/**
 * A lost document that a scan has passed.
 *
 * @param key null if the key is damaged too, and nothing has named it
 * @param hasMetadata whether only the content is lost
 */
public record LostRecord(long position, @Nullable Key key, boolean hasMetadata) {}
