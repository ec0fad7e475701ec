package io.twinsite.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.netty.handler.codec.http.HttpHeaders;
import io.twinsite.model.Site;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request.
 *
 * @param principal null if the route needs no credentials
 */
public record ApiRequest(@Nullable Principal principal, Parameters parameters, HttpHeaders headers, byte[] body) {
    public Optional<String> findHeader(CharSequence name) {
        return Optional.ofNullable(headers.get(name));
    }

    /** Checks a permission that depends on the request's content, beyond the one that its route requires. */
    public void requirePermission(Permission permission) {
        AccessControl.requirePermission(requireNonNull(principal), permission);
    }

    /** Decodes the body as a {@code type}. A missing or unknown property is an error. */
    public <T> T parseJsonBody(Class<T> type) {
        try {
            T value = ApiJson.MAPPER
                    .readerFor(type)
                    .with(
                            DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                            DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(body);
            if (value == null) {
                throw ApiException.ofInvalidRequest("body must be a JSON object: body=null");
            }
            return value;
        } catch (JsonProcessingException exception) {
            throw ApiException.ofInvalidRequest("body is invalid: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw ApiException.ofInvalidRequest("body is not text: " + exception.getMessage());
        }
    }

    /** Throws unless the parameter {@code site} names {@code localSite}, so that a wrong URL changes no other site. */
    public void requireSite(Site localSite) {
        Site namedSite = parameters().getValue("site", Site::fromName);
        if (namedSite != localSite) {
            throw ApiException.ofInvalidRequest("site must be the answering node's site: site=%s, expected=%s"
                    .formatted(namedSite.getName(), localSite.getName()));
        }
    }
}
