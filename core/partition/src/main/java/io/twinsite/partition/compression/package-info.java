/** Compresses single bodies with zstd, and trains and shares a node's dictionaries. */
package io.twinsite.partition.compression;
