package io.twinsite.distribution.cycle;

import io.twinsite.distribution.cycle.child.CycleChild;

/** Forms a package cycle with {@link CycleChild}, which the architecture test must detect. */
public record CycleParent(CycleChild child) {}
