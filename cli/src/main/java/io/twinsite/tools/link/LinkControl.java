package io.twinsite.tools.link;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.config.Credentials.User;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** A client of the link emulator's control port. Every method returns the conditions now in effect. */
public final class LinkControl {
    private final URI endpoint;
    private final User admin;

    public LinkControl(Address controlAddress, User admin) {
        this.endpoint = URI.create("http://" + controlAddress);
        this.admin = admin;
    }

    public LinkConditions getConditions() {
        return sendRequest(ApiRequest.get(LinkControlServer.PATH));
    }

    public LinkConditions setConditions(LinkConditions conditions) {
        return sendRequest(ApiRequest.put(LinkControlServer.PATH).setJsonBody(conditions));
    }

    /** Stalls both directions. */
    public LinkConditions cutLink() {
        return updateConditions(conditions -> conditions.withCutsFrom(Sites.NAMES));
    }

    /** Stalls the data that {@code site} sends, whichever site opened the connection. */
    public LinkConditions cutLinkFrom(String site) {
        return updateConditions(conditions -> conditions.withCutsFrom(List.of(site)));
    }

    public LinkConditions healLink() {
        return updateConditions(LinkConditions::withoutCuts);
    }

    public LinkConditions setDelay(Duration delay) {
        return updateConditions(conditions -> conditions.withDelay(delay));
    }

    public LinkConditions setBandwidth(Bandwidth bandwidth) {
        return updateConditions(conditions -> conditions.withBandwidth(bandwidth));
    }

    private LinkConditions updateConditions(UnaryOperator<LinkConditions> update) {
        return setConditions(update.apply(getConditions()));
    }

    private LinkConditions sendRequest(ApiRequest request) {
        try (var client = new ApiClient(List.of(endpoint), admin.username(), admin.password(), null)) {
            return client.fetchJson(request, LinkConditions.class);
        }
    }
}
