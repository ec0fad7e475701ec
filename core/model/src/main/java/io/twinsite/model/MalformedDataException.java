package io.twinsite.model;

/** Reports bytes or a value that no valid encoder produces. Decoders throw no other exception for bad input. */
public final class MalformedDataException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public MalformedDataException(String message) {
        super(message);
    }
}
