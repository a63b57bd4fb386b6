package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.memory.CatalogBenchmark;
import dev.trivet.io.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trivet benchmark catalog}. */
@Command(
    name = "catalog",
    description = "Measure the size, commits and snapshot of a large catalog, in this process.",
    footer = {"", "Example:", "  trivet benchmark catalog --tables 1000 --labels 100000"},
    showDefaultValues = true)
final class CatalogCommand implements Callable<Integer> {
  @Option(names = "--tables", paramLabel = "N", description = "The number of tables of 50 columns.")
  int tableCount = 5000;

  @Option(names = "--views", paramLabel = "N", description = "The number of nested views.")
  int viewCount = 200;

  @Option(
      names = "--labels",
      paramLabel = "N",
      description = "The number of labeled loads; the default is a year of one every 30 s.")
  int labelCount = 365 * 24 * 120;

  @Override
  public Integer call() throws IOException {
    DifferentialCommand.checkRange("--tables", tableCount, 0, 1_000_000);
    DifferentialCommand.checkRange("--views", viewCount, 0, 1_000_000);
    DifferentialCommand.checkRange("--labels", labelCount, 0, 100_000_000);
    Path directory = Files.createTempDirectory("trivet-catalog");
    try {
      Disk disk = new Disk(directory);
      return new CatalogBenchmark(System.out).runPhases(tableCount, viewCount, labelCount, disk)
          ? 0
          : 1;
    } finally {
      Files.delete(directory);
    }
  }
}
