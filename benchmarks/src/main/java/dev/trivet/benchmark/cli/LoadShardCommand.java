package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.ShardLoader;
import dev.trivet.benchmark.SiltmarkWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code trivet benchmark load-shard} command. */
@Command(
    name = "load-shard",
    description =
        "Generate and load this machine's share of Siltmark's data, and keep only DuckDB's partial results.",
    footer = {
      "",
      "Example:",
      "  trivet benchmark load-shard --url \"$URL\" --scale-factor 1000 \\",
      "      --shard-index 0 --shard-count 26"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class LoadShardCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin BenchmarkCommand.ScaleOption scale;
  @Mixin BenchmarkCommand.SeedOption seed;

  @Option(names = "--url", required = true, paramLabel = "URL", description = "A running cluster.")
  String url;

  @Option(
      names = "--shard-index",
      required = true,
      paramLabel = "N",
      description = "This machine's shard, from 0.")
  short shardIndex;

  @Option(
      names = "--shard-count",
      required = true,
      paramLabel = "N",
      description = "The number of shards.")
  short shardCount;

  @Option(
      names = "--layout",
      paramLabel = "keyed|random",
      description = "How tables are distributed. Default: keyed.")
  Layout layout = Layout.KEYED;

  @Option(
      names = "--cache-directory",
      paramLabel = "DIR",
      description =
          "Where temporary files and partial results are written. Default: ~/.cache/trivet.")
  Path cacheDirectory = FileCache.DEFAULT_DIRECTORY;

  @Override
  public Integer call() throws IOException, SQLException {
    if (shardIndex < 0 || shardIndex >= shardCount) {
      throw new ParameterException(
          spec.commandLine(),
          "--shard-index must be at least 0 and less than --shard-count (%d), not %d"
              .formatted(shardCount, shardIndex));
    }
    SiltmarkWorkload workload = new SiltmarkWorkload(scale.getValue(), seed.value);
    new ShardLoader(url, workload, layout, cacheDirectory, spec.commandLine().getOut())
        .loadShard(shardIndex, shardCount);
    return 0;
  }
}
