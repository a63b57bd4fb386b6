package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.Demo;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code trivet demo} command. */
@Command(
    name = "demo",
    description =
        "Start a small throttled cluster, load generated data, run and explain joins, and stop.",
    footer = {"", "Example:", "  trivet demo"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The cluster's first port. Default: ${DEFAULT-VALUE}.")
  int basePort = 12_432;

  @Override
  public Integer call() throws IOException, SQLException {
    return new Demo(spec.commandLine().getOut()).run(basePort) ? 0 : 1;
  }
}
