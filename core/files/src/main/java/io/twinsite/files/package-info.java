/** The file system operations that the data directory and the configuration files share. Depends only on the JDK. */
package io.twinsite.files;
