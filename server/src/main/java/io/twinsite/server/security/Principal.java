package io.twinsite.server.security;

import io.twinsite.protocol.config.Role;
import java.util.Locale;

/** An authenticated user. */
public record Principal(String name, Role role) {
    public boolean hasPermission(Permission permission) {
        return switch (role) {
            case ADMIN -> true;
            case APPLICATION -> permission != Permission.ADMINISTER;
            case IMPORTER ->
                permission == Permission.MONITOR || permission == Permission.READ || permission == Permission.IMPORT;
            case READ_ONLY -> permission == Permission.MONITOR || permission == Permission.READ;
            case MONITOR -> permission == Permission.MONITOR;
        };
    }

    /** Returns the error message for a request that needs {@code permission}. */
    public String describeDenial(Permission permission) {
        return "the user's role lacks a permission: username=%s, role=%s, permission=%s"
                .formatted(name, role.getName(), permission.name().toLowerCase(Locale.ROOT));
    }
}
