/** Defines the stream protocol's messages and their binary encoding. */
package io.twinsite.replicator.wire;
