package io.twinsite.audit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.history.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A cluster on this machine, controlled through {@code bin/twinsite}. */
public record LocalCluster(Path launcher, Path directory) {
    /** The exit status of a command, and its standard output and standard error. */
    public record CommandResult(int exitStatus, String output) {}

    public CommandResult runCommand(List<String> arguments) {
        var command = new ArrayList<>(List.of(launcher.toString(), "--directory", directory.toString()));
        command.addAll(arguments);
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new CommandResult(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void requireCommand(String... arguments) {
        CommandResult result = runCommand(List.of(arguments));
        if (result.exitStatus() != 0) {
            throw new IllegalStateException(
                    "command failed: arguments=%s, result=%s".formatted(List.of(arguments), result));
        }
    }

    public JsonNode readClusterFile() {
        try {
            return Json.parseTree(Files.readString(directory.resolve("cluster.json")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public JsonNode readSiteEntry(Site site) {
        return readClusterFile()
                .path("sites")
                .valueStream()
                .filter(entry -> entry.path("name").asText().equals(site.getName()))
                .findFirst()
                .orElseThrow();
    }
}
