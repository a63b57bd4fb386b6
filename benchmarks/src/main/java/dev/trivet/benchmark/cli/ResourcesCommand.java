package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.ResourceAudit;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.Workload;
import dev.trivet.cli.ClusterCommand;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.loader.SqlUrl;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code trivet benchmark resources}. Exits with 1 unless every query's counters are consistent.
 */
@Command(
    name = "resources",
    description =
        "On a running, throttled cluster with Siltmark's tables: measure idle CPU and resident memory, and check EXPLAIN ANALYZE against /proc and the profile's rates.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark queries --profile small-5 --scale-factor 0.1 \\",
      "      --directory cluster --keep-running",
      "  trivet benchmark resources --directory cluster"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class ResourcesCommand implements Callable<Integer> {
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

  @Spec CommandSpec spec;
  @Mixin ClusterCommand.DirectoryOption directory;

  @Override
  public Integer call() throws SQLException {
    PrintWriter output = spec.commandLine().getOut();
    try (LocalCluster cluster = LocalCluster.open(directory.path);
        Connection connection = SqlUrl.parse(cluster.getUrl()).connect()) {
      ResourceAudit audit = new ResourceAudit(cluster);
      output.printf("idle cores: %.2f%n", audit.measureCoreCount(IDLE_INTERVAL));
      output.println("query  explain_mb  control_mb  system_mb  peak_utilization  resident_gb");
      boolean isConsistent = true;
      for (Workload.Query query :
          new SiltmarkWorkload(1, SiltmarkWorkload.DEFAULT_SEED).getQueries()) {
        ResourceAudit.QueryBytes bytes = audit.measureQuery(connection, query.sql());
        isConsistent &= bytes.isConsistent();
        output.printf(
            "%-5s %11.2f %11.2f %10.2f %17.2f %12.1f%s%n",
            query.name(),
            bytes.reportedBytes() / 1e6,
            bytes.controlBytes() / 1e6,
            bytes.systemBytes() / 1e6,
            bytes.peakUtilization(),
            audit.measureResidentBytes() / 1e9,
            bytes.isConsistent() ? "" : "  inconsistent");
      }
      return isConsistent ? 0 : 1;
    }
  }
}
