package io.twinsite.shard.routing;

import io.twinsite.model.MapRevision;
import io.twinsite.model.Site;

/** The highest known epoch of each site's cluster map. */
public record MapEpochs(long east, long west) {
    public static final MapEpochs FIRST = new MapEpochs(MapRevision.FIRST_EPOCH, MapRevision.FIRST_EPOCH);

    public long getEpoch(Site site) {
        return site == Site.EAST ? east : west;
    }

    MapEpochs withEpoch(Site site, long epoch) {
        return site == Site.EAST ? new MapEpochs(epoch, west) : new MapEpochs(east, epoch);
    }

    MapEpochs mergeEpochs(MapEpochs other) {
        return new MapEpochs(Math.max(east, other.east), Math.max(west, other.west));
    }
}
