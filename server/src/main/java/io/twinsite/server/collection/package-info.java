/** A site's scopes and collections, which it keeps in a replicated document. */
package io.twinsite.server.collection;
