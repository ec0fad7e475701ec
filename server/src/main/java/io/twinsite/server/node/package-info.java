/** The resources of a running node, which its front ends and background services share. */
package io.twinsite.server.node;
