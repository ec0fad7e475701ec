package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.impl.SimpleBeanPropertyFilter;

/** A report whose figures may be lower bounds. A lower bound of zero says nothing, so its JSON is null. */
@JsonFilter(PartialReport.FILTER_ID)
public interface PartialReport {
    String FILTER_ID = "partial-report";

    /** Returns whether the figure {@code propertyName} lacks the share of a node or partition that did not answer. */
    boolean isLowerBound(String propertyName);

    /** Writes the unknown figures as null. */
    final class Filter extends SimpleBeanPropertyFilter {
        @Override
        public void serializeAsField(
                Object report, JsonGenerator generator, SerializerProvider provider, PropertyWriter writer)
                throws Exception {
            if (((PartialReport) report).isLowerBound(writer.getName())
                    && writer.getType().isPrimitive()
                    && writer.getMember().getValue(report) instanceof Number figure
                    && figure.doubleValue() == 0) {
                generator.writeNullField(writer.getName());
            } else {
                writer.serializeAsField(report, generator, provider);
            }
        }
    }
}
