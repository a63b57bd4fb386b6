package dev.trivet.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache for the one-lane workers of a host: their linked classes and method
 * profiles, from one {@link AotTraining}. Workers run without it too, so its absence is no error.
 *
 * @param classPath the class path of a worker
 */
record AotCache(ClusterDirectory directory, List<Path> classPath, Mode mode) {
  private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);
  private static final String MODE_VARIABLE = "TRIVET_AOT_CACHE";

  /** Fewer workers save less CPU time than the training takes. See journal/aot-cache.md. */
  private static final int MIN_WORKER_COUNT = 40;

  enum Mode {
    AUTO,
    ON,
    OFF
  }

  /** Returns the cache for this installation and environment. */
  static AotCache open(ClusterDirectory directory) {
    return new AotCache(
        directory,
        JavaCommand.getWorkerClassPath().toList(),
        parseMode(System.getenv().getOrDefault(MODE_VARIABLE, "auto")));
  }

  static Mode parseMode(String value) {
    return switch (value) {
      case "auto" -> Mode.AUTO;
      case "on" -> Mode.ON;
      case "off" -> Mode.OFF;
      default ->
          throw new TrivetException(
              SqlState.INVALID_PARAMETER_VALUE,
              "%s is \"%s\"; expected auto, on or off".formatted(MODE_VARIABLE, value));
    };
  }

  /** Returns the options with which a worker uses the cache, or none if there is no cache. */
  List<String> getJvmOptions() {
    Path file = getFile();
    if (mode == Mode.OFF || !Files.exists(file)) {
      return List.of();
    }
    return List.of(
        "-XX:AOTCache=" + file,
        "-XX:+UnlockDiagnosticVMOptions",
        // Without relocation, the workers share the pages of the file.
        "-XX:ArchiveRelocationMode=0");
  }

  /** Returns whether a host with {@code workerCount} one-lane workers should create the cache. */
  boolean needsTraining(long workerCount) {
    long minWorkerCount = mode == Mode.ON ? 1 : MIN_WORKER_COUNT;
    // The JDK caches only classes from jars.
    return mode != Mode.OFF
        && workerCount >= minWorkerCount
        && classPath.stream().allMatch(Files::isRegularFile)
        && !Files.exists(getFile());
  }

  /** Replaces the caches of other versions. The cluster's ports must be free. */
  void createFile(int basePort) {
    try (DirectoryStream<Path> oldFiles =
        Files.newDirectoryStream(directory.root(), "worker-*.aot")) {
      for (Path oldFile : oldFiles) {
        Files.delete(oldFile);
      }
      new AotTraining(directory).createCache(basePort, getFile());
    } catch (IOException | SQLException | TrivetException | UncheckedIOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw TrivetException.from(e);
      }
      LOG.warn("The workers start without an ahead-of-time cache: {}", e.getMessage());
    }
  }

  /** The name identifies the JDK and the jars, so that no worker gets another version's classes. */
  Path getFile() {
    String version =
        System.getProperty("java.home")
            + Runtime.version()
            + classPath.stream()
                .map(Path::toFile)
                .map(jar -> List.of(jar, jar.length(), jar.lastModified()).toString())
                .collect(Collectors.joining(File.pathSeparator));
    UUID digest = UUID.nameUUIDFromBytes(version.getBytes(UTF_8));
    return directory.root().resolve("worker-" + digest + ".aot");
  }
}
