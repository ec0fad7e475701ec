package io.twinsite.distribution.cycle.child;

import io.twinsite.distribution.cycle.CycleParent;

public record CycleChild(CycleParent parent) {}
