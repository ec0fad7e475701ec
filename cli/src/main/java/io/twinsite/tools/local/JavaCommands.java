package io.twinsite.tools.local;

import io.twinsite.files.Directories;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.link.LinkEmulatorMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the command lines of a local cluster's processes, which use this JVM's runtime and class path. */
final class JavaCommands {
    private static final String SERVER_MAIN_CLASS = "io.twinsite.server.ServerMain";
    private static final String HOME_PROPERTY = "twinsite.home";
    private static final List<String> LINK_JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-Xmx256m",
            "-XX:MaxDirectMemorySize=2g",
            "-Dio.netty.leakDetection.level=disabled");

    private JavaCommands() {}

    static ProcessBuilder createNodeCommand(
            Path configFile, ByteSize heap, List<String> jvmOptions, @Nullable CpuList cpus) {
        var arguments = new ArrayList<>(List.of(
                "@" + findNodeOptionsFile(),
                "-Xmx" + heap.bytes(),
                "-Djava.io.tmpdir=" + recreateTemporaryDirectory(configFile)));
        arguments.addAll(jvmOptions);
        arguments.addAll(List.of(SERVER_MAIN_CLASS, "--config", configFile.toString()));
        return createCommand(createAffinityPrefix(cpus), arguments)
                .directory(configFile.resolveSibling("").toFile());
    }

    static ProcessBuilder createLinkCommand(Path configFile, @Nullable CpuList cpus) {
        var arguments = new ArrayList<>(LINK_JVM_OPTIONS);
        arguments.addAll(List.of(LinkEmulatorMain.class.getName(), configFile.toString()));
        return createCommand(createAffinityPrefix(cpus), arguments);
    }

    /** Creates a shell that starts {@code mainClass} only when its standard input closes. */
    static ProcessBuilder createDeferredCommand(Class<?> mainClass, String... mainArguments) {
        var arguments = new ArrayList<>(List.of(mainClass.getName()));
        arguments.addAll(List.of(mainArguments));
        return createCommand(List.of("sh", "-c", "read -r line; exec \"$@\"", "sh"), arguments);
    }

    /** A killed node leaves its extracted native libraries behind, so each start removes the previous ones. */
    private static Path recreateTemporaryDirectory(Path configFile) {
        Path directory = configFile.resolveSibling("jvm-tmp");
        Directories.deleteRecursively(directory);
        try {
            return Files.createDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> createAffinityPrefix(@Nullable CpuList cpus) {
        return cpus == null ? List.of() : List.of("taskset", "--cpu-list", cpus.toString());
    }

    /** A new session keeps the terminal's SIGINT and SIGHUP away from the process. */
    private static ProcessBuilder createCommand(List<String> prefix, List<String> javaArguments) {
        var command = new ArrayList<>(List.of("setsid"));
        command.addAll(prefix);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaArguments);
        var builder = new ProcessBuilder(command);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    private static Path findNodeOptionsFile() {
        String home = System.getProperty(HOME_PROPERTY);
        if (home == null) {
            throw new ToolException("system property %s is not set; start with bin/twinsite".formatted(HOME_PROPERTY));
        }
        return Path.of(home, "conf", "node-jvm.options").toAbsolutePath();
    }
}
