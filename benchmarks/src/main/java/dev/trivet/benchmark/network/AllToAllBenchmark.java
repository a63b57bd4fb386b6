package dev.trivet.benchmark.network;

import dev.trivet.benchmark.MarkdownTable;
import dev.trivet.benchmark.network.AllToAllProcess.Result;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.MachineTicks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;

/** Runs the processes of one machine, and prints what they measured. */
public record AllToAllBenchmark(AllToAllOptions options, int hostIndex) {
  /** The unit of {@link MachineTicks} on Linux. */
  private static final double SECONDS_PER_TICK = 0.01;

  /** Returns false if a process failed, which has then printed the cause. */
  public boolean runProcesses(PrintWriter output) throws IOException {
    List<Process> processes = new ArrayList<>();
    List<Result> results = new ArrayList<>();
    try {
      for (int index = 0; index < options.processesPerHost(); index++) {
        processes.add(startProcess(getProcessIndex(index)));
      }
      for (Process process : processes) {
        if (Futures.await(process.onExit()).exitValue() != 0) {
          return false;
        }
        results.add(JsonMapper.shared().readValue(process.getInputStream(), Result.class));
      }
    } finally {
      processes.forEach(Process::destroy);
    }
    printResults(results, output);
    return true;
  }

  private int getProcessIndex(int localIndex) {
    return hostIndex * options.processesPerHost() + localIndex;
  }

  private Process startProcess(int processIndex) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-Xmx256m",
            "-XX:MaxDirectMemorySize=512m",
            "-cp",
            System.getProperty("java.class.path"),
            AllToAllProcess.class.getName(),
            JsonMapper.shared().writeValueAsString(options),
            Integer.toString(processIndex))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private void printResults(List<Result> results, PrintWriter output) {
    var table =
        new MarkdownTable(
            "Process | Sent MB/s | Received MB/s | CPU seconds per GB sent | Round trip in ms: 50% | 90% | 99% | Longest");
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      List<Double> millis = result.roundTripMillis();
      table.addRow(
          "%d | %.1f | %.1f | %.2f | %.2f | %.2f | %.2f | %.2f",
          getProcessIndex(index),
          result.sentBytes() / 1e6 / result.seconds(),
          result.receivedBytes() / 1e6 / result.seconds(),
          result.cpuSeconds() / (result.sentBytes() / 1e9),
          millis.get(0),
          millis.get(1),
          millis.get(2),
          millis.get(3));
    }
    MachineTicks ticks = results.getFirst().machine();
    output.println(table);
    output.printf(
        Locale.ROOT,
        "Host %d sent %.1f MB/s, with %.2f CPU seconds of the whole machine per GB. Its cores: busy %.0f%%, interrupts %.0f%%, steal %.0f%%.%n",
        hostIndex,
        results.stream().mapToDouble(result -> result.sentBytes() / 1e6 / result.seconds()).sum(),
        (ticks.busy() + ticks.interrupt())
            * SECONDS_PER_TICK
            / (results.stream().mapToLong(Result::sentBytes).sum() / 1e9),
        100 * ticks.computeFraction(ticks.busy()),
        100 * ticks.computeFraction(ticks.interrupt()),
        100 * ticks.computeFraction(ticks.steal()));
  }
}
