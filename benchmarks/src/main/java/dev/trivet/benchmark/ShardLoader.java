package dev.trivet.benchmark;

import static java.util.Objects.requireNonNull;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.cluster.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/**
 * Loads a dataset that no machine can hold. Each machine generates its share of the {@link
 * WeekRange}s one at a time, loads it, writes its {@link PartialResults} and deletes its files.
 */
public record ShardLoader(
    String url, SiltmarkWorkload workload, Layout layout, Path cacheDirectory, PrintWriter output) {
  /** Loads one shard. Shards may run at the same time, and a repeated one skips finished steps. */
  public void loadShard(int shardIndex, int shardCount) throws IOException, SQLException {
    Dataset dataset = Dataset.openSharded(workload, cacheDirectory);
    var _ = new DatasetLoader(url, dataset, layout).createTables();
    List<WeekRange> ranges = WeekRange.splitWorkload(workload);
    for (int index = shardIndex; index < ranges.size(); index += shardCount) {
      loadRange(ranges.get(index), requireNonNull(dataset.partialResults()));
    }
  }

  private void loadRange(WeekRange range, PartialResults results) throws IOException, SQLException {
    List<Query> queries = new QueryMix(workload.getQueries()).getVariants();
    String labelPrefix = "benchmark-" + range.getName() + "-";
    List<String> labels = DatasetLoader.findCommittedLabels(url, labelPrefix);
    List<Table> tables =
        range.getOwnedTables().stream()
            .filter(table -> !labels.contains(labelPrefix + table.name()))
            .toList();
    if (tables.isEmpty() && results.hasResults(range, queries)) {
      output.println(range.getName() + ": already loaded");
      return;
    }
    long startNanos = System.nanoTime();
    Dataset files = Dataset.prepare(range, cacheDirectory);
    long generatedNanos = System.nanoTime();
    long rowCount = new DatasetLoader(url, files, layout, labelPrefix).loadTables(tables);
    long loadedNanos = System.nanoTime();
    results.writeResults(range, files, queries);
    Directories.deleteRecursively(files.directory());
    output.printf(
        "%s: generated in %.1f s, loaded %d rows in %.1f s, partial results in %.1f s%n",
        range.getName(),
        (generatedNanos - startNanos) / 1e9,
        rowCount,
        (loadedNanos - generatedNanos) / 1e9,
        (System.nanoTime() - loadedNanos) / 1e9);
  }
}
