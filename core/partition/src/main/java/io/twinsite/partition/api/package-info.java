/**
 * Defines the requests, responses and queries that the client-facing ports use.
 *
 * <p>Every body that crosses this API holds the client's raw bytes.
 */
package io.twinsite.partition.api;
