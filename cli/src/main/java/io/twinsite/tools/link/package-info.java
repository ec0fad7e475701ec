/**
 * Emulates the link between the sites: a TCP proxy with a delay, a bandwidth cap and silent cuts.
 *
 * <p>Bytes move from a socket into their {@link io.twinsite.tools.link.Flow}'s queue, through their
 * {@link io.twinsite.tools.link.LinkDirection}'s scheduler and delay queue, to the other socket. One event loop owns
 * all of that state.
 */
package io.twinsite.tools.link;
