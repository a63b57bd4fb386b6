package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.ManagedCluster;
import dev.trivet.benchmark.memory.LargeStatementCheck;
import dev.trivet.benchmark.memory.LargeStatementGenerator;
import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code trivet benchmark large-statements}. */
@Command(
    name = "large-statements",
    description = "Check that large statements stop no node and no other session.",
    footer = {"", "Example:", "  trivet benchmark large-statements --statements 2000"},
    showDefaultValues = true)
final class LargeStatementsCommand implements Callable<Integer> {
  /** Each client opens up to 40 sessions, and a coordinator queues at most 200 queries. */
  private static final int MAX_CLIENT_COUNT = 4;

  @Option(names = "--statements", paramLabel = "N", description = "The number of statements.")
  int statementCount = 2000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The first statement's seed; each next statement adds 1.")
  int seed = 0;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The number of concurrent statements.")
  int clientCount = MAX_CLIENT_COUNT;

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description =
          "A profile file or name, in place of the default cluster. Its throttles are off.",
      showDefaultValue = Visibility.NEVER)
  @Nullable String profile;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "The cluster's directory, in place of a temporary one.",
      showDefaultValue = Visibility.NEVER)
  @Nullable Path directory;

  @Option(names = "--base-port", paramLabel = "N", description = "The cluster's first port.")
  int basePort = 18_432;

  @Override
  public Integer call() throws IOException, SQLException {
    DifferentialCommand.checkRange("--statements", statementCount, 1, 1_000_000);
    DifferentialCommand.checkRange("--clients", clientCount, 1, MAX_CLIENT_COUNT);
    Profile hardware =
        profile == null ? Profile.DEFAULT : Profile.read(WorkloadDirectory.findProfile(profile));
    try (ManagedCluster managed = ManagedCluster.start(directory, hardware, basePort)) {
      managed.getCluster().setThrottled(false);
      LargeStatementCheck.Report report =
          new LargeStatementCheck(managed.getCluster(), System.out)
              .runStatements(
                  LargeStatementGenerator::generateStatement, seed, statementCount, clientCount);
      System.out.printf(
          "%d sessions succeeded, %d failed with 53200; %d small joins, the slowest in %.1f s; %d violations%n",
          report.succeededCount(),
          report.refusedCount(),
          report.joinCount(),
          report.maxJoinSeconds(),
          report.violations().size());
      return report.violations().isEmpty() ? 0 : 1;
    }
  }
}
