/** Defines the ordered key-value store whose atomic commit makes a flush durable. */
package io.twinsite.storage.keyvalue;
