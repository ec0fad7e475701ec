/**
 * Carries frames between nodes over authenticated TCP connections.
 *
 * <p>A node has one channel per shard and one for remote procedure calls. Each channel runs on one event loop and dials the
 * same channel of every other node, so a frame arrives on the thread that consumes it.
 */
package io.twinsite.server.peer;
