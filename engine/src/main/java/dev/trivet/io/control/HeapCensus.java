package dev.trivet.io.control;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * What a JVM's heap holds after a full collection.
 *
 * @param instanceCounts by class name, for the classes of this project
 */
public record HeapCensus(long liveBytes, Map<String, Long> instanceCounts) {
  private static final Pattern HISTOGRAM_LINE =
      Pattern.compile("(?m)^\\s*\\d+:\\s+(\\d+)\\s+(\\d+)\\s+(\\S+)");

  /** Collects this JVM's garbage, and counts what remains. */
  static HeapCensus countObjects() {
    long liveBytes = 0;
    Map<String, Long> instanceCounts = new TreeMap<>();
    for (Matcher line = HISTOGRAM_LINE.matcher(readHistogram()); line.find(); ) {
      liveBytes += Long.parseLong(line.group(2));
      if (line.group(3).startsWith("dev.trivet.")) {
        instanceCounts.put(line.group(3), Long.parseLong(line.group(1)));
      }
    }
    return new HeapCensus(liveBytes, instanceCounts);
  }

  private static String readHistogram() {
    try {
      return (String)
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
    } catch (JMException e) {
      throw new TrivetException(SqlState.SYSTEM_ERROR, "cannot read the class histogram: " + e, e);
    }
  }
}
