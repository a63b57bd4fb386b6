package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.cost.Work;
import java.util.List;
import java.util.Locale;

/** Short texts for quantities and names. */
final class Formats {
  private static final List<String> PREFIXES = List.of("", "k", "M", "G", "T", "P");

  private Formats() {}

  static String formatSeconds(double seconds) {
    return String.format(Locale.ROOT, seconds < 0.1 ? "%.3f s" : "%.2f s", Math.max(0, seconds));
  }

  static String formatCount(double count) {
    return scale(count, "");
  }

  static String formatBytes(double bytes) {
    return scale(bytes, " ") + "B";
  }

  static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String formatCounted(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  static String formatWork(Work work) {
    return "disk %s, network %s, cpu %s"
        .formatted(
            formatSeconds(work.diskSeconds()),
            formatSeconds(work.getNetworkSeconds()),
            formatSeconds(work.cpuSeconds()));
  }

  private static String scale(double value, String separator) {
    double scaled = value;
    int prefixIndex = 0;
    for (; scaled >= 999.5 && prefixIndex < PREFIXES.size() - 1; prefixIndex++) {
      scaled /= 1000;
    }
    return String.format(
        Locale.ROOT,
        prefixIndex > 0 && scaled < 99.95 ? "%.1f%s%s" : "%.0f%s%s",
        scaled,
        separator,
        PREFIXES.get(prefixIndex));
  }
}
