/** Injects random faults and operator commands, and undoes them. */
package io.twinsite.simulation.fault;
