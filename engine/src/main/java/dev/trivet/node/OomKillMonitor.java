package dev.trivet.node;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the {@link CrashMarker} for a process that the kernel's out-of-memory killer may have ended.
 * Its victim runs no code, so a worker saves the kernel's count of kills for its next process.
 */
public final class OomKillMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(OomKillMonitor.class);
  private static final String COUNTER_NAME = "oom_kill";

  /** Another process's kill is taken for this one's if this one ends within the interval. */
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(10);

  private final Path statisticsFile;
  private final Path savedCountFile;
  private final CrashMarker marker;
  private OptionalLong savedCount;

  /** Creates a monitor of {@code statisticsFile}, which has the format of {@code /proc/vmstat}. */
  OomKillMonitor(Path statisticsFile, List<Path> dataDirectories) {
    this.statisticsFile = statisticsFile;
    savedCountFile = dataDirectories.getFirst().resolve("oom-kill-count");
    marker = new CrashMarker(dataDirectories);
    savedCount = readCount(savedCountFile);
  }

  /** Checks the exit of the previous process of {@code node}, and monitors this one. */
  public static void startMonitor(Node node) {
    OomKillMonitor monitor =
        new OomKillMonitor(Path.of("/proc/vmstat"), node.getConfig().dataDirectories());
    monitor.checkPreviousExit();
    node.addService(new PeriodicTask("oom-kill-monitor", SAVE_INTERVAL, monitor::saveCount))
        .start();
  }

  void checkPreviousExit() {
    if (readCount(statisticsFile).orElse(0) > savedCount.orElse(Long.MAX_VALUE)) {
      LOG.warn("the kernel's out-of-memory killer may have ended this worker's previous process");
      try {
        marker.createFile();
      } catch (IOException e) {
        LOG.warn("cannot create the crash marker: {}", e.toString());
      }
    }
  }

  void saveCount() {
    OptionalLong count = readCount(statisticsFile);
    if (count.isPresent() && !count.equals(savedCount)) {
      savedCount = count;
      try {
        Files.writeString(savedCountFile, COUNTER_NAME + " " + count.getAsLong());
      } catch (IOException e) {
        LOG.warn("cannot write {}: {}", savedCountFile, e.toString());
      }
    }
  }

  /** Returns nothing for a missing or damaged file, which must not keep a worker from starting. */
  private static OptionalLong readCount(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      Properties counters = new Properties();
      counters.load(reader);
      return OptionalLong.of(Long.parseLong(counters.getProperty(COUNTER_NAME, "")));
    } catch (IOException | IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }
}
