/**
 * Defines the document engine's interfaces and the failures that all storage code reports.
 *
 * <p>May depend on {@code io.twinsite.model}. Byte arrays passed in or returned are shared, not copied, and must not be
 * modified afterwards.
 */
package io.twinsite.storage;
