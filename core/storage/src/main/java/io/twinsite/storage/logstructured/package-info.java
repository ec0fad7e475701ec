/** Implements the engine that appends documents to segment files and finds them through an off-heap index. */
package io.twinsite.storage.logstructured;
