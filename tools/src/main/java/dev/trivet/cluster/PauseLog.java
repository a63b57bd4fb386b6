package dev.trivet.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;

/**
 * The JVM's log of every time that it stopped all threads of the node in {@code directory}. Unlike
 * the collector's own figures, it includes the wait for the last thread to stop.
 */
public record PauseLog(Path directory) {
  private static final String FILE_NAME = "pauses.log";
  private static final Pattern LINE = Pattern.compile("(?m)^\\[(\\d+)ms].* Total: (\\d+) ns");

  String formatJvmOption() {
    return "-Xlog:safepoint:file=\"%s\":timemillis:filecount=1,filesize=256k"
        .formatted(directory.resolve(FILE_NAME));
  }

  /** Covers at least the last 1,000 pauses. */
  public Duration findLongestPause(Instant since) {
    return Duration.ofNanos(
        LINE.matcher(readFile(FILE_NAME) + "\n" + readFile(FILE_NAME + ".0"))
            .results()
            .filter(line -> Long.parseLong(line.group(1)) >= since.toEpochMilli())
            .mapToLong(line -> Long.parseLong(line.group(2)))
            .max()
            .orElse(0));
  }

  private String readFile(String fileName) {
    try {
      return Files.readString(directory.resolve(fileName));
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + directory.resolve(fileName), e);
    }
  }
}
