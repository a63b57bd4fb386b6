package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.FileCache;
import dev.trivet.benchmark.Workload;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a dataset is stored, and which reference answers it needs. */
final class DatasetOptions {
  @Option(
      names = "--layout",
      paramLabel = "keyed|random",
      description = "How tables are distributed. Default: keyed.")
  Layout layout = Layout.KEYED;

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "NAME",
      description = "The queries to run, such as q01,q07. Default: all.")
  @Nullable List<String> queryNames;

  @Option(
      names = "--cache-directory",
      paramLabel = "DIR",
      description =
          "Where generated files and reference answers are kept. Default: ~/.cache/trivet.")
  Path cacheDirectory = FileCache.DEFAULT_DIRECTORY;

  List<Workload.Query> selectQueries(Workload workload) {
    return queryNames == null ? workload.getQueries() : workload.selectQueries(queryNames);
  }
}
