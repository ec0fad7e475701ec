package io.twinsite.server.gateway;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Version;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Encodes the records that procedures exchange as Smile, a binary form of JSON. Their component names are part of the
 * wire format.
 */
final class RpcCodec {
    private static final ObjectMapper MAPPER = createMapper();

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
    private interface SealedTypeMixin {}

    private RpcCodec() {}

    static byte[] encodeValue(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static <T> T decodeValue(byte[] bytes, int offset, Class<T> type) {
        try {
            return MAPPER.readValue(bytes, offset, bytes.length - offset, type);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ObjectMapper createMapper() {
        var module = new SimpleModule();
        addBinaryType(module, Key.class, Key::writeTo, Key::readFrom);
        addBinaryType(module, KeyPrefix.class, KeyPrefix::writeTo, KeyPrefix::readFrom);
        addBinaryType(module, Version.class, Version::writeTo, Version::readFrom);
        addBinaryType(module, Document.class, Document::writeTo, Document::readFrom);
        addBinaryType(module, ConflictRecord.class, ConflictRecord::writeTo, ConflictRecord::readFrom);
        for (Class<?> sealedType : List.of(Request.class, Update.class, Response.class)) {
            module.setMixInAnnotation(sealedType, SealedTypeMixin.class)
                    .registerSubtypes(sealedType.getPermittedSubclasses());
        }
        // A record's derived getters are encoded too, and ignored on decoding.
        return SmileMapper.builder()
                .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(MapperFeature.USE_GETTERS_AS_SETTERS)
                .addModule(module)
                .build();
    }

    private static <T> void addBinaryType(
            SimpleModule module, Class<T> type, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        module.addSerializer(type, new JsonSerializer<T>() {
            @Override
            public void serialize(T value, JsonGenerator generator, SerializerProvider provider) throws IOException {
                var writer = new ByteWriter();
                encoder.accept(value, writer);
                generator.writeBinary(writer.getBuffer(), 0, writer.getSize());
            }
        });
        module.addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                return decoder.apply(new ByteReader(parser.getBinaryValue()));
            }
        });
    }
}
