package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.FairnessBenchmark;
import dev.trivet.benchmark.QueryBenchmark;
import dev.trivet.benchmark.Workload;
import dev.trivet.benchmark.cli.BenchmarkCommand.SiltmarkOptions;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The {@code trivet benchmark fairness} command. */
@Command(
    name = "fairness",
    description = "Compare one analyst's waits alone and beside another user's backlog of queries.",
    footer = {"", "Example:", "  trivet benchmark fairness --profile small-5 --scale-factor 0.3"})
final class FairnessCommand implements Callable<Integer> {
  private static final int MAX_BACKLOG_COUNT = 200;

  @Mixin BenchmarkOptions options = new BenchmarkOptions();
  @Mixin SiltmarkOptions siltmark = new SiltmarkOptions();

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "The queries that the other user keeps submitted. Default: ${DEFAULT-VALUE}.")
  int backlogCount = 100;

  @Option(
      names = "--backlog-queries",
      split = ",",
      paramLabel = "NAME",
      description = "The other user's queries. Default: ${DEFAULT-VALUE}.")
  List<String> backlogNames = List.of("q01", "q07", "q11");

  @Option(
      names = "--same-user",
      description =
          "Submit the backlog as the analyst, for the waits without sharing between users.")
  boolean isSameUser;

  @Override
  public Integer call() throws IOException, SQLException {
    if (backlogCount < 1 || backlogCount > MAX_BACKLOG_COUNT) {
      throw new ParameterException(
          options.spec.commandLine(),
          "--backlog must be from 1 to %d, not %d".formatted(MAX_BACKLOG_COUNT, backlogCount));
    }
    Workload workload = siltmark.createWorkload();
    FairnessBenchmark.Backlog backlog =
        new FairnessBenchmark.Backlog(
            workload.selectQueries(backlogNames), backlogCount, isSameUser);
    QueryBenchmark base = options.createQueryBenchmark(workload);
    FairnessBenchmark benchmark = new FairnessBenchmark(base, backlog, options.getOutput());
    return options.runOnCluster(base.dataset(), (url, _) -> benchmark.run(url)) ? 0 : 1;
  }
}
