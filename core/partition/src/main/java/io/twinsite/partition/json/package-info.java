/** Reads and edits JSON text by path, with the semantics of Couchbase's sub-document operations. */
package io.twinsite.partition.json;
