package io.twinsite.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.twinsite.model.Key;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates shipment documents as JSON. Names and enumerated values repeat, as in real documents. Every number is
 * drawn anew, so that no dictionary or batch compressor can memorize them.
 */
public final class DocumentGenerator {
    private static final List<String> CITIES =
            List.of("Rotterdam", "Hamburg", "Chicago", "Memphis", "Lyon", "Gdansk", "Dallas", "Porto");
    private static final List<String> STATES =
            List.of("BOOKED", "PICKED", "LOADED", "IN_TRANSIT", "AT_HUB", "DELIVERED");
    private static final String EVENT_FORMAT =
            "{\"at\":1############,\"city\":\"%s\",\"state\":\"%s\",\"pallet\":\"00################\",\"grams\":4####},";
    private static final Template HEADER =
            Template.parse(BodyStamp.TEMPLATE + "\"shipment\":\"################\",\"events\":[");
    private static final Template FOOTER = Template.parse("{}],\"seal\":\"");
    private static final Template END = Template.parse("\"}");
    private static final Template[] EVENTS = CITIES.stream()
            .flatMap(city -> STATES.stream().map(state -> Template.parse(EVENT_FORMAT.formatted(city, state))))
            .toArray(Template[]::new);

    private static final int GROUP_DIGITS = 4;
    private static final int GROUP_COUNT = 10_000;

    /** The digits of 0000 to 9999. */
    private static final byte[] DIGIT_GROUPS = IntStream.range(GROUP_COUNT, 2 * GROUP_COUNT)
            .mapToObj(number -> Integer.toString(number).substring(1))
            .collect(Collectors.joining())
            .getBytes(US_ASCII);

    /** Text in which each {@code ####} stands for a group of random digits. */
    private record Template(byte[] text, int[] groupOffsets) {
        static Template parse(String text) {
            int[] offsets = Pattern.compile("####")
                    .matcher(text)
                    .results()
                    .mapToInt(match -> match.start())
                    .toArray();
            return new Template(text.getBytes(US_ASCII), offsets);
        }
    }

    private final BodySize bodySize;
    private final SplittableRandom random;

    public DocumentGenerator(BodySize bodySize, SplittableRandom random) {
        this.bodySize = bodySize;
        this.random = random;
    }

    /** Returns a new body for which {@link BodyStamp#readBodyId} returns {@code bodyId}. */
    public byte[] generateBody(Key key, long bodyId) {
        byte[] body = new byte[bodySize.sampleBytes(random)];
        int endOffset = body.length - END.text.length;
        int offset = writeTemplate(body, 0, HEADER);
        for (Template event = sampleEvent();
                offset + event.text.length + FOOTER.text.length <= endOffset;
                event = sampleEvent()) {
            offset = writeTemplate(body, offset, event);
        }
        for (offset = writeTemplate(body, offset, FOOTER); offset < endOffset; offset += GROUP_DIGITS) {
            writeDigits(body, offset, Math.min(GROUP_DIGITS, endOffset - offset));
        }
        writeTemplate(body, endOffset, END);
        BodyStamp.writeStamp(key, body, bodyId);
        return body;
    }

    private Template sampleEvent() {
        return EVENTS[sampleIndex(EVENTS.length)];
    }

    /** A body takes about 70 samples, and {@code nextInt(bound)} divides for each. */
    private int sampleIndex(int bound) {
        return (int) Math.unsignedMultiplyHigh(random.nextLong(), bound);
    }

    private int writeTemplate(byte[] body, int offset, Template template) {
        System.arraycopy(template.text, 0, body, offset, template.text.length);
        for (int groupOffset : template.groupOffsets) {
            writeDigits(body, offset + groupOffset, GROUP_DIGITS);
        }
        return offset + template.text.length;
    }

    private void writeDigits(byte[] body, int offset, int digitCount) {
        System.arraycopy(DIGIT_GROUPS, sampleIndex(GROUP_COUNT) * GROUP_DIGITS, body, offset, digitCount);
    }
}
