package io.twinsite.tools.terminal;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Configures picocli with the project's value types. */
public final class CommandLines {
    private CommandLines() {}

    /** Validates an option whose value is a site name. */
    public static final class SiteConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return convertValue(text, Sites::validateName);
        }
    }

    /** An argument that starts with {@code @} is data, such as a key, and never the name of an argument file. */
    public static CommandLine create(Object command) {
        return create(command, List.of());
    }

    /** The settings reach only the subcommands that exist when they are made, so {@code subcommands} come first. */
    public static CommandLine create(Object command, Iterable<?> subcommands) {
        var commandLine = new CommandLine(command);
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, text -> convertValue(text, Durations::parse))
                .registerConverter(Bandwidth.class, text -> convertValue(text, Bandwidth::parse))
                .registerConverter(ByteSize.class, text -> convertValue(text, ByteSize::parse))
                .registerConverter(Address.class, text -> convertValue(text, Address::parse))
                .registerConverter(NodeName.class, text -> convertValue(text, NodeName::parse));
    }

    /** Applies {@code parser} and reports its {@link IllegalArgumentException} as a usage error. */
    public static <T> T convertValue(String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
