package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.encoding.BatchCodec;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.StagedLoad.StagedBatch;
import dev.trivet.storage.StorageMessages.CompactLoads;
import dev.trivet.storage.StorageMessages.SealLoad;
import dev.trivet.storage.StorageMessages.SealedSections;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Rewrites several loads as one, by scanning them into the staging area and sealing that. */
final class LoadCompactor {
  private static final int MAX_OPEN_SCAN_COUNT = 32;

  /** Leaves most of the worker's read-ahead budget to queries. */
  private static final int MAX_OPEN_SCAN_BYTES = 512 << 10;

  private record SectionScan(int bucket, long bytes, BatchReader reader) {}

  private final Function<ScanRequest, BatchReader> openScan;
  private final StagingArea staging;
  private final LoadSealer sealer;
  private final IoAccount account;

  LoadCompactor(
      Function<ScanRequest, BatchReader> openScan,
      StagingArea staging,
      LoadSealer sealer,
      IoAccount account) {
    this.openScan = openScan;
    this.staging = staging;
    this.sealer = sealer;
    this.account = account;
  }

  /** Runs one compaction at a time, so a repeated request cannot stage its rows twice. */
  synchronized SealedSections compact(CompactLoads request) {
    int[] buckets =
        Arrays.stream(request.buckets())
            .filter(
                bucket ->
                    request.source().loads().stream()
                        .anyMatch(load -> load.buckets().contains(bucket)))
            .toArray();
    Map<Integer, Long> rowCounts = new HashMap<>();
    try {
      if (!sealer.isSealed(request.loadId(), buckets)) {
        stageSections(request, buckets, rowCounts);
      }
      long[] counts =
          Arrays.stream(buckets).mapToLong(bucket -> rowCounts.getOrDefault(bucket, 0L)).toArray();
      return sealer.seal(new SealLoad(request.loadId(), request.layout(), buckets, counts));
    } finally {
      staging.closeLoad(request.loadId());
    }
  }

  /**
   * Gives each section a scan of its own, because one scan would read local sections first, which
   * is another order on each replica. Many are open at once, since each read mostly waits for
   * queries.
   */
  private void stageSections(CompactLoads request, int[] buckets, Map<Integer, Long> rowCounts) {
    Deque<SectionScan> scans = new ArrayDeque<>();
    try {
      for (StoredLoad load : request.source().loads()) {
        long sectionBytes = load.storedBytes() / load.buckets().size();
        for (int bucket : Arrays.stream(buckets).filter(load.buckets()::contains).toArray()) {
          while (!scans.isEmpty()
              && (scans.size() >= MAX_OPEN_SCAN_COUNT
                  || scans.stream().mapToLong(SectionScan::bytes).sum() >= MAX_OPEN_SCAN_BYTES)) {
            stageRows(request, scans.remove(), rowCounts);
          }
          scans.add(new SectionScan(bucket, sectionBytes, openSection(request, load, bucket)));
        }
      }
      while (!scans.isEmpty()) {
        stageRows(request, scans.remove(), rowCounts);
      }
    } finally {
      scans.forEach(scan -> scan.reader.close());
    }
  }

  private BatchReader openSection(CompactLoads request, StoredLoad load, int bucket) {
    TableVersion source = request.source();
    List<DataType> types = source.types();
    int[] columns = IntStream.range(0, types.size()).toArray();
    return openScan.apply(
        new ScanRequest(
            new TableVersion(
                source.tableId(), source.tableName(), types, List.of(load), source.replicaMaps()),
            new int[] {bucket},
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            false,
            account));
  }

  private void stageRows(CompactLoads request, SectionScan scan, Map<Integer, Long> rowCounts) {
    List<DataType> types = request.source().types();
    StagedLoad staged = staging.openLoad(request.loadId());
    BatchBuilder flatRows = new BatchBuilder(types);
    try (BatchReader reader = scan.reader) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        // The sealer sizes row groups by encoded bytes, so dictionaries are expanded first.
        flatRows.clear();
        flatRows.append(batch);
        byte[] bytes = BatchCodec.encode(types, flatRows.build());
        staging.addBatch(staged, scan.bucket, new StagedBatch(0, 0, batch.rowCount(), bytes));
        rowCounts.merge(scan.bucket, (long) batch.rowCount(), Long::sum);
      }
    }
  }
}
