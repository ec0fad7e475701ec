package io.twinsite.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.DocumentGenerator;
import io.twinsite.model.Key;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** Writes documents as input for {@code twinsite load}. */
public final class LoadFileGenerator {
    private LoadFileGenerator() {}

    /** Arguments: the output file, the document count, the body size in bytes, and optionally the keys' prefix. */
    public static void main(String[] arguments) throws IOException {
        var documents =
                new DocumentGenerator(new BodySize(Integer.parseInt(arguments[2]), false), new SplittableRandom());
        String keyPrefix = arguments.length > 3 ? arguments[3] : "shipment:";
        try (var output = new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
            for (int number = Integer.parseInt(arguments[1]); number > 0; number--) {
                String key = keyPrefix + number;
                output.write(("{\"key\":\"" + key + "\",\"body\":").getBytes(UTF_8));
                output.write(documents.generateBody(Key.of(key), number));
                output.write("}\n".getBytes(UTF_8));
            }
        }
    }
}
