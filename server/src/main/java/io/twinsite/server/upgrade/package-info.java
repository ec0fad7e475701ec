/** Negotiates the cluster version during a rolling upgrade. */
package io.twinsite.server.upgrade;
