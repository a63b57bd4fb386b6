package dev.trivet.benchmark.memory;

import dev.trivet.benchmark.memory.CatalogBuilder.TableShape;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.raft.CatalogSizeLimit;
import dev.trivet.catalog.raft.StoredFormat;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.io.disk.DiskStreams;
import dev.trivet.storage.statistics.TableStatistics;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Measures the size of a large catalog, and the time of its commits and of a snapshot. */
public final class CatalogBenchmark {
  private static final int COLUMN_COUNT = 50;
  private static final int REPORTS_PER_PHASE = 4;
  private static final int MEGABYTE = 1_000_000;
  private static final int BALLAST_ARRAY_BYTES = 100_000;
  private static final String SNAPSHOT_NAME = "snapshot";

  private final CatalogBuilder builder = new CatalogBuilder();
  private final PrintStream output;
  private final long initialHeapBytes = measureLiveBytes();

  public CatalogBenchmark(PrintStream output) {
    this.output = output;
  }

  /** Returns whether the catalog is within the limit of a coordinator with this process's heap. */
  public boolean runPhases(int tableCount, int viewCount, int labelCount, Disk disk) {
    output.printf(
        "heap %d MB, catalog limit %d MB%n",
        Runtime.getRuntime().maxMemory() / MEGABYTE, CatalogSizeLimit.DEFAULT_BYTES / MEGABYTE);
    output.println("objects    count  apply_ms  estimated_mb  live_heap_mb");
    TableShape shape = TableShape.create(COLUMN_COUNT);
    runPhase("tables", tableCount, index -> builder.createTable("table_" + index, shape));
    long[] inputId = {builder.createTable("step_0", TableShape.create(1))};
    runPhase(
        "views",
        viewCount,
        index ->
            inputId[0] = builder.createView("step_" + (index + 1), "step_" + index, inputId[0]));
    long _ = builder.createTable("events", TableShape.create(1));
    TableStatistics row = CatalogBuilder.createRowStatistics();
    runPhase("labels", labelCount, _ -> builder.commitLabeledLoad("events", row));
    measureSnapshot(disk);
    new EntryBenchmark(output).measureEntries();
    return builder.getState().estimateHeapBytes() <= CatalogSizeLimit.DEFAULT_BYTES;
  }

  private void runPhase(String name, int objectCount, IntConsumer addObject) {
    for (int report = 0; report < REPORTS_PER_PHASE; report++) {
      int start = (int) ((long) objectCount * report / REPORTS_PER_PHASE);
      int end = (int) ((long) objectCount * (report + 1) / REPORTS_PER_PHASE);
      long startNanos = builder.getApplyNanos();
      for (int index = start; index < end; index++) {
        addObject.accept(index);
      }
      output.printf(
          "%-7s %8d %9.3f %13d %13d%n",
          name,
          end,
          (builder.getApplyNanos() - startNanos) / 1e6 / Math.max(1, end - start),
          builder.getState().estimateHeapBytes() / MEGABYTE,
          (measureLiveBytes() - initialHeapBytes) / MEGABYTE);
    }
  }

  /** Writes and verifies as a coordinator does, while its sessions hold all that they may. */
  private void measureSnapshot(Disk disk) {
    List<byte[]> ballast = new ArrayList<>();
    while ((long) ballast.size() * BALLAST_ARRAY_BYTES < Runtime.getRuntime().maxMemory() / 2) {
      ballast.add(new byte[BALLAST_ARRAY_BYTES]);
    }
    long startNanos = System.nanoTime();
    try (DiskFile file = disk.create(SNAPSHOT_NAME)) {
      StoredFormat.write(builder.getState(), DiskStreams.openOutput(file, new IoAccount()));
      file.sync();
    }
    try (DiskFile file = disk.open(SNAPSHOT_NAME)) {
      StoredFormat.verify(() -> DiskStreams.openInput(file, new IoAccount()), CatalogState.class);
      output.printf(
          "snapshot of %d MB written and verified in %.1f s, with half of the heap in other use%n",
          file.getSize() / MEGABYTE, (System.nanoTime() - startNanos) / 1e9);
      ballast.clear();
      startNanos = System.nanoTime();
      CatalogState restored =
          StoredFormat.read(() -> DiskStreams.openInput(file, new IoAccount()), CatalogState.class);
      output.printf(
          "snapshot read in %.1f s, beside the first copy; both take %d MB%n",
          (System.nanoTime() - startNanos) / 1e9,
          (measureLiveBytes() - initialHeapBytes) / MEGABYTE);
      if (!restored.equals(builder.getState())) {
        throw new IllegalStateException("the snapshot differs from the catalog");
      }
    } finally {
      disk.delete(SNAPSHOT_NAME);
    }
  }

  private static long measureLiveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
