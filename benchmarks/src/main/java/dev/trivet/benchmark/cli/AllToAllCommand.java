package dev.trivet.benchmark.cli;

import static dev.trivet.benchmark.cli.DifferentialCommand.checkRange;

import dev.trivet.benchmark.network.AllToAllBenchmark;
import dev.trivet.benchmark.network.AllToAllOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trivet benchmark all-to-all}. */
@Command(
    name = "all-to-all",
    description =
        "Measure the machines' own limit for all-to-all traffic, with plain sockets. Run it on every host at once.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark all-to-all --hosts node0,node1,node2 --host-index 0 \\",
      "      --processes-per-host 4"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class AllToAllCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;
  private static final int MAX_SECONDS = 3600;

  @Spec CommandSpec spec;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "All machines, in the same order on each.")
  List<String> hosts;

  @Option(
      names = "--host-index",
      required = true,
      paramLabel = "N",
      description = "This machine's index in --hosts, from 0.")
  int hostIndex;

  @Option(
      names = "--processes-per-host",
      paramLabel = "N",
      description = "One for each worker of a machine. Default: ${DEFAULT-VALUE}.")
  int processesPerHost = 1;

  @Option(
      names = "--block-bytes",
      paramLabel = "N",
      description = "The size of a message. Default: ${DEFAULT-VALUE}.")
  int blockBytes = 64 << 10;

  @Option(
      names = "--window",
      paramLabel = "N",
      description = "The unacknowledged blocks to one peer. Default: ${DEFAULT-VALUE}.")
  int window = 2;

  @Option(
      names = "--megabytes-per-second",
      paramLabel = "N",
      description = "The most that a process sends. Default: no limit.")
  int megabytesPerSecond;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured time. Default: ${DEFAULT-VALUE}.")
  int measuredSeconds = 10;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "The traffic before that. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 3;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "For the other hosts to start, and to finish. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 60;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description =
          "The first process's port; each further one has the next. Default: ${DEFAULT-VALUE}.")
  int basePort = 22_000;

  @Override
  public Integer call() throws IOException {
    checkRange("--host-index", hostIndex, 0, hosts.size() - 1);
    checkRange("--processes-per-host", processesPerHost, hosts.size() == 1 ? 2 : 1, 256);
    checkRange("--block-bytes", blockBytes, 1, 16 << 20);
    checkRange("--window", window, 1, 256);
    checkRange("--megabytes-per-second", megabytesPerSecond, 0, 1_000_000);
    checkRange("--seconds", measuredSeconds, 1, MAX_SECONDS);
    checkRange("--warmup-seconds", warmupSeconds, 0, MAX_SECONDS);
    checkRange("--timeout", timeoutSeconds, 1, MAX_SECONDS);
    checkRange("--base-port", basePort, 1, MAX_PORT + 1 - hosts.size() * processesPerHost);
    AllToAllOptions options =
        new AllToAllOptions(
            hosts,
            processesPerHost,
            basePort,
            blockBytes,
            window,
            megabytesPerSecond * 1_000_000L,
            warmupSeconds,
            measuredSeconds,
            timeoutSeconds);
    return new AllToAllBenchmark(options, hostIndex).runProcesses(spec.commandLine().getOut())
        ? 0
        : 1;
  }
}
