package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file which tells a worker's next process that this one ran out of memory or had a fatal
 * JVM error. A statement can cause those exits, unlike an operator's signal or a power failure.
 */
public final class CrashMarker {
  private static final Logger LOG = LoggerFactory.getLogger(CrashMarker.class);

  private final Path file;

  public CrashMarker(List<Path> dataDirectories) {
    file = dataDirectories.getFirst().toAbsolutePath().resolve("crashed");
  }

  /** Returns the options with which a JVM creates the marker before such an exit. */
  public List<String> getJvmOptions() {
    // Octal escapes, because the JVM interprets ';' and '%' even within the shell's quotes.
    StringBuilder escapedPath = new StringBuilder();
    for (byte value : file.toString().getBytes(UTF_8)) {
      boolean isLiteral = value == '/' || Character.isLetterOrDigit(value);
      escapedPath.append(isLiteral ? Character.toString(value) : "\\%03o".formatted(value));
    }
    String command = "touch \"$(printf '" + escapedPath + "')\"";
    return List.of("-XX:OnOutOfMemoryError=" + command, "-XX:OnError=" + command);
  }

  public void createFile() throws IOException {
    Files.write(file, new byte[0]);
  }

  /** Deletes the marker, and returns whether the previous process left one. */
  boolean consumeFile() {
    try {
      return Files.deleteIfExists(file);
    } catch (IOException e) {
      // A worker starts without a disk that has failed.
      LOG.warn("cannot delete {}: {}", file, e.toString());
      return false;
    }
  }
}
