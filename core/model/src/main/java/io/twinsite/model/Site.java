package io.twinsite.model;

/** One of the two data centers. The higher ID wins a timestamp tie. */
public enum Site {
    EAST(1, "east"),
    WEST(2, "west");

    private final int id;
    private final String siteName;

    Site(int id, String siteName) {
        this.id = id;
        this.siteName = siteName;
    }

    public static Site fromId(int id) {
        return switch (id) {
            case 1 -> EAST;
            case 2 -> WEST;
            default -> throw new MalformedDataException("site ID must be 1 or 2: id=" + id);
        };
    }

    public static Site fromName(String name) {
        return switch (name) {
            case "east" -> EAST;
            case "west" -> WEST;
            default -> throw new MalformedDataException("site must be east or west: site=" + name);
        };
    }

    public int getId() {
        return id;
    }

    public String getName() {
        return siteName;
    }

    public Site getPeer() {
        return this == EAST ? WEST : EAST;
    }
}
