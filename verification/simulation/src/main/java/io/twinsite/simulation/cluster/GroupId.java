package io.twinsite.simulation.cluster;

import io.twinsite.model.Site;

/** One site's Raft group for one partition. */
public record GroupId(Site site, int partition) {
    public GroupId getPeer() {
        return new GroupId(site.getPeer(), partition);
    }

    @Override
    public String toString() {
        return site.getName() + "/" + partition;
    }
}
