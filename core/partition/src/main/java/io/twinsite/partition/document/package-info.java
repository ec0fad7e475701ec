/** Evaluates local writes and imports (rules 1 and 6), and maintains document metadata and the hybrid clock (rule 8). */
package io.twinsite.partition.document;
