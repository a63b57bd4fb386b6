package dev.trivet.benchmark;

import dev.trivet.benchmark.DatasetLoader.Layout;
import dev.trivet.benchmark.Workload.Table;
import dev.trivet.benchmark.generator.IdRange;
import dev.trivet.benchmark.generator.PartSize;
import dev.trivet.benchmark.generator.TableGenerator;
import dev.trivet.benchmark.generator.TablePart;
import dev.trivet.benchmark.oracle.Oracle;
import dev.trivet.benchmark.oracle.OraclePart;
import dev.trivet.benchmark.oracle.PartialResult;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of the generator and the oracle on samples, and extrapolates it to the
 * whole dataset. The times are this process's, so they include compilation and garbage collection.
 */
public record GeneratorBenchmark(SiltmarkWorkload workload, PrintWriter output) {
  private static final long SAMPLE_ROW_COUNT = 50_000_000;

  /** The samples come from the customer's parts, so they include the selection of buckets. */
  private static final int WORKER_COUNT = 240;

  /** The variants' filters make the common scan's weeks differ, so a sample covers every year. */
  private static final int SAMPLE_TASK_COUNT = 6;

  public void printReport() {
    output.printf("%-14s %16s %12s %12s%n", "table", "rows", "cpu_s", "us_per_row");
    PartSize partSize = PartSize.chooseSize(workload, Layout.KEYED, WORKER_COUNT);
    long totalRowCount = 0;
    double generatorSeconds = 0;
    for (Table table : workload.getTables()) {
      TableGenerator generator = workload.createGenerator(table.name());
      TablePart part = partSize.splitTable(generator).getLast();
      IdRange sample = part.generator().splitIds(part.ids(), SAMPLE_ROW_COUNT).getLast();
      double startSeconds = getCpuSeconds();
      long sampleRowCount = countRows(part.generator().openReader(sample));
      long rowCount = generator.estimateRowCount(generator.getIds());
      double seconds =
          (getCpuSeconds() - startSeconds)
              * (double) rowCount
              / (double) Math.max(1, sampleRowCount);
      printLine(table.name(), rowCount, seconds);
      totalRowCount += rowCount;
      generatorSeconds += seconds;
    }
    printLine("generator", totalRowCount, generatorSeconds);

    Map<String, List<Consumer<PartialResult>>> tasksByScan = new TreeMap<>();
    for (OraclePart part : new Oracle(workload.getSiltmark()).listParts()) {
      tasksByScan.computeIfAbsent(part.scanName(), _ -> new ArrayList<>()).addAll(part.tasks());
    }
    double oracleSeconds = 0;
    for (Map.Entry<String, List<Consumer<PartialResult>>> scan : tasksByScan.entrySet()) {
      double seconds = measureTasks(scan.getKey(), scan.getValue());
      printLine(scan.getKey() + " scan", totalRowCount, seconds);
      oracleSeconds += seconds;
    }
    printLine("oracle", totalRowCount, oracleSeconds);
  }

  /** Returns the seconds of all {@code tasks}. Small datasets run them all. */
  private double measureTasks(String scanName, List<Consumer<PartialResult>> tasks) {
    long basketCount = workload.getSiltmark().baskets.count;
    int count =
        Math.clamp(SAMPLE_ROW_COUNT * tasks.size() / basketCount, SAMPLE_TASK_COUNT, tasks.size());
    List<Consumer<PartialResult>> sample =
        IntStream.range(0, count)
            .mapToObj(index -> tasks.get((2 * index + 1) * tasks.size() / (2 * count)))
            .toList();
    double startSeconds = getCpuSeconds();
    PartialResult _ =
        OracleReference.computeResult(
            List.of(new OraclePart(scanName, 0, sample)),
            Runtime.getRuntime().availableProcessors());
    return (getCpuSeconds() - startSeconds) * tasks.size() / count;
  }

  private void printLine(String name, long rowCount, double seconds) {
    output.printf("%-14s %16d %12.2f %12.4f%n", name, rowCount, seconds, seconds * 1e6 / rowCount);
    output.flush();
  }

  private static long countRows(BatchReader reader) {
    long rowCount = 0;
    for (Batch batch; (batch = reader.read()) != null; ) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }
}
