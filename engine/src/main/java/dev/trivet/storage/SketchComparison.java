package dev.trivet.storage;

import dev.trivet.columnar.Batch;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.StorageMessages.FindUnknownValue;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.TgtHllType;

/**
 * Compares stored rows with the catalog's {@link DistinctCount} sketches. A sketch has seen every
 * value of its column, and a repeated value never changes it. So a change proves that the rows are
 * another table's.
 */
record SketchComparison(String nodeId, ScanResources resources, IoAccount account) {
  private static final int MAX_ROW_COUNT = 1 << 16;

  boolean hasUnknownValue(FindUnknownValue request) {
    List<HllSketch> sketches =
        request.sketches().stream()
            .map(count -> HllSketch.heapify(count.sketch().data()).copyAs(TgtHllType.HLL_8))
            .toList();
    Object[] originalImages = serializeSketches(sketches);
    List<ColumnCollector> collectors = sketches.stream().map(ColumnCollector::new).toList();
    try (TableScan scan = TableScan.open(createLocalScan(request), resources.withNewDeletions())) {
      long rowCount = 0;
      for (Batch batch = scan.read();
          batch != null && rowCount < MAX_ROW_COUNT;
          batch = scan.read()) {
        for (int column = 0; column < collectors.size(); column++) {
          collectors.get(column).add(batch.getColumn(column), batch.rowCount());
        }
        rowCount += batch.rowCount();
      }
    }
    return !Arrays.deepEquals(originalImages, serializeSketches(sketches));
  }

  private static Object[] serializeSketches(List<HllSketch> sketches) {
    return sketches.stream().map(HllSketch::toUpdatableByteArray).toArray();
  }

  /** Returns a scan that reads no other replica and no deletions. */
  private ScanRequest createLocalScan(FindUnknownValue request) {
    TableVersion table = request.table();
    StoredLoad load = table.loads().getFirst().withDeletions(Deletions.NONE);
    int bucketCount = table.getReplicaMap(load).getBucketCount();
    ReplicaMap localMap =
        ReplicaMap.of(load.replicaMapId(), Collections.nCopies(bucketCount, List.of(nodeId)));
    int[] columns = IntStream.range(0, request.sketches().size()).toArray();
    return new ScanRequest(
        new TableVersion(
            table.tableId(),
            table.tableName(),
            table.types(),
            List.of(load),
            List.of(localMap),
            bucketCount),
        request.buckets().stream().mapToInt(Integer::intValue).sorted().toArray(),
        columns,
        List.of(),
        columns,
        Batch.DEFAULT_ROW_COUNT,
        false,
        account);
  }
}
