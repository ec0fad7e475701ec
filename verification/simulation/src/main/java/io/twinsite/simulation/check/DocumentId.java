package io.twinsite.simulation.check;

import io.twinsite.model.Key;
import io.twinsite.model.Site;

/** One site's copy of a document. */
record DocumentId(Site site, Key key) {}
