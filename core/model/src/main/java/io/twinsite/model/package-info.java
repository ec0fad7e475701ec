/**
 * Defines versions, vectors, mutations and conflict resolution, and their binary encodings.
 *
 * <p>Depends on the JDK only. Performs no I/O and starts no threads. Byte arrays passed to these types are shared, not
 * copied, and must not be modified afterwards.
 */
package io.twinsite.model;
