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
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Rewrites several loads as one, by scanning them into the staging area and sealing that. */
final class LoadCompactor {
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
    long[] rowCounts = new long[buckets.length];
    try {
      if (!sealer.isSealed(request.loadId(), buckets)) {
        Arrays.setAll(rowCounts, i -> stageBucket(request, buckets[i]));
      }
      return sealer.seal(new SealLoad(request.loadId(), request.layout(), buckets, rowCounts));
    } finally {
      staging.closeLoad(request.loadId());
    }
  }

  private long stageBucket(CompactLoads request, int bucket) {
    // One scan would read local sections first, which is another order on each replica.
    long rowCount = 0;
    for (StoredLoad load : request.source().loads()) {
      if (load.buckets().contains(bucket)) {
        rowCount += stageSection(request, load, bucket);
      }
    }
    return rowCount;
  }

  private long stageSection(CompactLoads request, StoredLoad load, int bucket) {
    TableVersion source = request.source();
    List<DataType> types = source.types();
    int[] columns = IntStream.range(0, types.size()).toArray();
    ScanRequest scan =
        new ScanRequest(
            new TableVersion(
                source.tableId(), source.tableName(), types, List.of(load), source.replicaMaps()),
            new int[] {bucket},
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            false,
            account);
    StagedLoad staged = staging.openLoad(request.loadId());
    BatchBuilder flatRows = new BatchBuilder(types);
    long rowCount = 0;
    try (BatchReader reader = openScan.apply(scan)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        // The sealer sizes row groups by encoded bytes, so dictionaries are expanded first.
        flatRows.clear();
        flatRows.append(batch);
        byte[] bytes = BatchCodec.encode(types, flatRows.build());
        staging.addBatch(staged, bucket, new StagedBatch(0, 0, batch.rowCount(), bytes));
        rowCount += batch.rowCount();
      }
    }
    return rowCount;
  }
}
