package dev.trivet.io.cpu;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** The time of all the machine's cores since its start, from Linux. Elsewhere all are 0. */
public record MachineTicks(long busy, long interrupt, long steal, long idle) {
  private static final Path FILE = Path.of("/proc/stat");

  public static MachineTicks readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(FILE)) {
      return parseLine(Objects.requireNonNullElse(reader.readLine(), ""));
    } catch (IOException _) {
      return parseLine("");
    }
  }

  /** The fields after "cpu" are user, nice, system, idle, iowait, irq, softirq and steal. */
  static MachineTicks parseLine(String line) {
    long[] ticks =
        Arrays.copyOf(
            Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseUnsignedLong).toArray(),
            8);
    return new MachineTicks(
        ticks[0] + ticks[1] + ticks[2], ticks[5] + ticks[6], ticks[7], ticks[3] + ticks[4]);
  }

  public MachineTicks subtract(MachineTicks start) {
    return new MachineTicks(
        busy - start.busy, interrupt - start.interrupt, steal - start.steal, idle - start.idle);
  }

  /** Returns {@code ticks} over the sum of all components, or 0 if that is 0. */
  public double computeFraction(long ticks) {
    return (double) ticks / Math.max(1, busy + interrupt + steal + idle);
  }
}
