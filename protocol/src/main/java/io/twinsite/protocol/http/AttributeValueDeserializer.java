package io.twinsite.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Reads an attribute's value as JSON text. A tree would rewrite or reject its numbers, and drop duplicate names. */
final class AttributeValueDeserializer extends JsonDeserializer<JsonNode> {
    @Override
    public JsonNode deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var generator = ApiJson.MAPPER.createGenerator(output)) {
            // Escaped surrogate pairs would triple the size of such characters, and could exceed the attributes' limit.
            generator.enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8.mappedFeature());
            for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
                if (token.isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                if (generator.getOutputContext().inRoot()) {
                    break;
                }
            }
        }
        return context.getNodeFactory().rawValueNode(new RawValue(output.toString(UTF_8)));
    }
}
