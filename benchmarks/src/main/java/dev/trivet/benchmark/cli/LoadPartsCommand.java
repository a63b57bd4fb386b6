package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.SiltmarkWorkload;
import dev.trivet.benchmark.generator.TableGenerator;
import dev.trivet.benchmark.parts.PartLoader;
import dev.trivet.benchmark.parts.PartPlan;
import dev.trivet.loader.LoadRequest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark load-parts} command. */
@Command(
    name = "load-parts",
    description =
        "Generate and load Siltmark, and compute its reference answers, together with every other machine that runs this command.",
    footer = {"", "Example:", "  trivet benchmark load-parts --url \"$URL\" --scale-factor 1000"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class LoadPartsCommand implements Callable<Integer> {
  private static final int MIN_PART_ROW_COUNT = 10_000;

  /** Each part leaves two labels in the catalog for good. */
  private static final int MAX_SALES_PART_COUNT = 20_000;

  @Spec CommandSpec spec;
  @Mixin BenchmarkCommand.ScaleOption scale;
  @Mixin BenchmarkCommand.SeedOption seed;

  @Option(names = "--url", required = true, paramLabel = "URL", description = "A running cluster.")
  String url;

  @Option(
      names = "--layout",
      paramLabel = "keyed|random",
      description = "How tables are distributed. Default: keyed.")
  Layout layout = Layout.KEYED;

  @Option(
      names = "--part-rows",
      paramLabel = "N",
      description =
          "The most rows of one load. The first machine's value holds. Default: a quarter of a worker's share.")
  @Nullable Long partRowCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The threads of this machine. Default: one for each core.")
  int threadCount = LoadRequest.getDefaultThreadCount();

  @Option(
      names = "--takeover-timeout",
      paramLabel = "SECONDS",
      description =
          "The least time after which an idle machine repeats another's part. Default: ${DEFAULT-VALUE}.")
  int takeoverTimeoutSeconds = 30;

  @Override
  public Integer call() throws SQLException, InterruptedException {
    if (threadCount < 1 || takeoverTimeoutSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads and --takeover-timeout must be at least 1");
    }
    SiltmarkWorkload workload = new SiltmarkWorkload(scale.getValue(), seed.value);
    TableGenerator sales = workload.createGenerator("sales");
    long minRowCount =
        Math.max(MIN_PART_ROW_COUNT, sales.estimateRowCount(sales.getIds()) / MAX_SALES_PART_COUNT);
    if (partRowCount != null && partRowCount < minRowCount) {
      throw new ParameterException(
          spec.commandLine(),
          "--part-rows must be at least %d at this scale factor, not %d"
              .formatted(minRowCount, partRowCount));
    }
    // Each machine has a session or two, and one coordinator takes only 300.
    String balancedUrl =
        url.contains("load_balance_hosts")
            ? url
            : url + (url.contains("?") ? "&" : "?") + "load_balance_hosts=random";
    PartPlan plan = PartPlan.createPlanOnce(balancedUrl, workload, layout, partRowCount);
    new PartLoader(
            plan,
            threadCount,
            Duration.ofSeconds(takeoverTimeoutSeconds),
            spec.commandLine().getOut())
        .loadParts();
    return 0;
  }
}
