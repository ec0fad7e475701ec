/** Expires documents (rule 11): when a request meets one, and in the background. */
package io.twinsite.partition.expiry;
