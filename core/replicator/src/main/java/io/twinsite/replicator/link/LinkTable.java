package io.twinsite.replicator.link;

import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates one shard's links on demand. */
public final class LinkTable {
    private final Site localSite;
    private final int bootId;
    private final long frameIntervalNanos;
    private final NodeClock clock;
    private final Map<Integer, Link> linksByAddress = new HashMap<>();
    private final List<Link> links = new ArrayList<>();

    public LinkTable(Site localSite, int bootId, long frameIntervalNanos, NodeClock clock) {
        this.frameIntervalNanos = frameIntervalNanos;
        this.localSite = localSite;
        this.bootId = bootId;
        this.clock = clock;
    }

    public Link getLink(int remoteAddress) {
        Link link = linksByAddress.get(remoteAddress);
        if (link == null) {
            link = new Link(localSite, remoteAddress, bootId, frameIntervalNanos, clock);
            linksByAddress.put(remoteAddress, link);
            links.add(link);
        }
        return link;
    }

    /** Returns the links in creation order. The caller must not modify the list. */
    public List<Link> getLinks() {
        return links;
    }
}
