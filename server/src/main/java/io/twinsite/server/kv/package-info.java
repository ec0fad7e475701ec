/**
 * Serves the Couchbase binary protocol.
 *
 * <p>A request passes through {@code KvConnection} (admission), {@code SmallWriteDecoder} or {@code RequestDecoder}, and
 * {@code RequestBatcher} to its partition's shard. The answer returns through {@code KvCall} and {@code ResponseWriter}.
 * {@code KvSession} answers the commands that address no document.
 * A connection's state belongs to its event loop, except
 * where a class says otherwise.
 */
package io.twinsite.server.kv;
