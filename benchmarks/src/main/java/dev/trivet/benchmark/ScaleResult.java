package dev.trivet.benchmark;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Locale;

/**
 * One query on one cluster size. Counts and CPU times are means over the runs, and include the
 * heartbeats of that time.
 *
 * @param seconds the median time; infinite after an error or a wrong answer
 * @param connectionCount the connections between nodes after the runs
 * @param coordinatorBytes the plans and other control messages that the coordinators sent
 */
public record ScaleResult(
    int workerCount,
    String queryName,
    double seconds,
    long messageCount,
    long connectionCount,
    double coordinatorCpuSeconds,
    long coordinatorBytes,
    double workerCpuSeconds) {
  static final String HEADER =
      "workers query     median_s   messages connections coordinator_cpu_s coordinator_bytes worker_cpu_s";

  static ScaleResult parse(String line) {
    String[] fields = line.strip().split(" +", -1);
    try {
      return new ScaleResult(
          Integer.parseInt(fields[0]),
          fields[1],
          Double.parseDouble(fields[2]),
          Long.parseLong(fields[3]),
          Long.parseLong(fields[4]),
          Double.parseDouble(fields[5]),
          Long.parseLong(fields[6]),
          Double.parseDouble(fields[7]));
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"" + line + "\" is not a line of results; expected the fields " + HEADER,
          e);
    }
  }

  String format() {
    return String.format(
        Locale.ROOT,
        "%7d %-9s %8.3f %10d %11d %17.3f %17d %12.2f",
        workerCount,
        queryName,
        seconds,
        messageCount,
        connectionCount,
        coordinatorCpuSeconds,
        coordinatorBytes,
        workerCpuSeconds);
  }
}
