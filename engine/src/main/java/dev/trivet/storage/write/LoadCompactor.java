package dev.trivet.storage.write;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.ScanResources;
import dev.trivet.storage.scan.TableScan;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Rewrites loads as one, by scanning them into the staging area and sealing that. The new load may
 * have a multiple of their bucket count.
 */
public final class LoadCompactor {
  private static final int MAX_OPEN_SCAN_COUNT = 32;

  /** Leaves most of the worker's read-ahead budget to queries. */
  private static final int MAX_OPEN_SCAN_BYTES = 512 << 10;

  private static final Duration MIN_PAUSE = Duration.ofMillis(50);

  /** A typical ratio, with which the staged rows of one file fit the staging memory. */
  private static final int STAGED_TO_STORED_RATIO = 3;

  /**
   * The part of the free space for the staged rows of one file. Their sort and the file itself may
   * each take as much again.
   */
  private static final double STAGED_SPACE_FRACTION = 0.3;

  private record LoadScan(StoredLoad load, int bucketCount, long bytes, TableScan reader) {}

  private final ScanResources scanResources;
  private final Set<Long> runningLoadIds = ConcurrentHashMap.newKeySet();

  private final StagingArea staging;
  private final LoadSealer sealer;
  private final Sizing sizing;
  private final IoAccount account;

  public LoadCompactor(
      ScanResources scanResources,
      StagingArea staging,
      LoadSealer sealer,
      Sizing sizing,
      IoAccount account) {
    this.scanResources = scanResources;
    this.staging = staging;
    this.sealer = sealer;
    this.sizing = sizing;
    this.account = account;
  }

  public SealedSections compact(CompactLoads request) {
    // A second request would stage the rows twice.
    if (!runningLoadIds.add(request.loadId())) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "load " + request.loadId() + " is already being written");
    }
    try {
      return writeLoad(request);
    } finally {
      runningLoadIds.remove(request.loadId());
    }
  }

  private SealedSections writeLoad(CompactLoads request) {
    long loadId = request.loadId();
    List<Integer> unsealedBuckets =
        Arrays.stream(request.buckets())
            .filter(bucket -> !sealer.isSealed(loadId, bucket))
            .boxed()
            .toList();
    long sectionBytes =
        request.source().loads().stream().mapToLong(StoredLoad::getSectionBytes).sum();
    try {
      // One file at a time, so that the staged rows need little space however large the loads are.
      for (List<Integer> buckets :
          Groups.cutByWeight(
              unsealedBuckets,
              _ -> sectionBytes * STAGED_TO_STORED_RATIO,
              sizing.getDataFileBytes(scanResources.store().getFreeBytes()))) {
        compactBuckets(request, buckets);
      }
      return new SealedSections(sealer.summarizeSections(loadId, request.buckets()), List.of());
    } finally {
      staging.closeLoad(loadId);
    }
  }

  /** Writes one file, or several if the staged rows of all {@code buckets} do not fit at once. */
  private void compactBuckets(CompactLoads request, List<Integer> buckets) {
    int groupSize = buckets.size();
    for (int start = 0; start < buckets.size(); ) {
      List<Integer> group = buckets.subList(start, Math.min(start + groupSize, buckets.size()));
      // Rows that stay in memory need no space.
      long maxStagedBytes =
          Math.max(
              sizing.getStagingBytes() / 2,
              (long) (STAGED_SPACE_FRACTION * scanResources.store().getFreeBytes()));
      if (tryWriteFile(
          request, BucketSet.of(group.stream().mapToInt(Integer::intValue)), maxStagedBytes)) {
        start += group.size();
      } else if (group.size() > 1) {
        groupSize = group.size() / 2;
      } else {
        throw new TrivetException(
            SqlState.DISK_FULL,
            "the staged rows of bucket %d of load %d exceed the %d bytes that the free space allows"
                .formatted(group.getFirst(), request.loadId(), maxStagedBytes));
      }
    }
  }

  /** Returns false, without any effect, if the staged rows exceed {@code maxStagedBytes}. */
  private boolean tryWriteFile(CompactLoads request, BucketSet buckets, long maxStagedBytes) {
    Compaction compaction = new Compaction(request, buckets, maxStagedBytes);
    long[] rowCounts = compaction.stageLoads();
    if (compaction.exceedsLimit()) {
      buckets.stream().forEach(staging.openLoad(request.loadId())::discardBucket);
      return false;
    }
    int[] filledBuckets = buckets.stream().filter(bucket -> rowCounts[bucket] > 0).toArray();
    long[] filledCounts = Arrays.stream(filledBuckets).mapToLong(i -> rowCounts[i]).toArray();
    sealer.writeFiles(
        new SealLoad(
            request.loadId(),
            request.layout(),
            request.bucketCount(),
            filledBuckets,
            filledCounts));
    return true;
  }

  /**
   * Gives each load a scan of its own, so that a bucket gets its rows in the same order on both
   * replicas, whichever sections are local. Many are open at once, since each waits for queries.
   */
  private final class Compaction {
    private final Clock clock = Clock.getSystemClock();
    private final long startNanos = clock.getNanoTime();
    private final ScanResources resources = scanResources.withNewDeletions();
    private final Deque<LoadScan> scans = new ArrayDeque<>();
    private final CompactLoads request;
    private final BucketSet ownBuckets;
    private final StagingEncoder encoder;
    private final long[] rowCounts;
    private final long maxStagedBytes;
    private long stagedBytes;
    private double readBytes;

    Compaction(CompactLoads request, BucketSet ownBuckets, long maxStagedBytes) {
      this.maxStagedBytes = maxStagedBytes;
      this.request = request;
      this.ownBuckets = ownBuckets;
      encoder = new StagingEncoder(request.layout());
      rowCounts = new long[request.bucketCount()];
    }

    boolean exceedsLimit() {
      return stagedBytes > maxStagedBytes;
    }

    /** Returns the staged row count of each bucket. It stops early if {@link #exceedsLimit}. */
    long[] stageLoads() {
      try {
        request.source().loads().stream().takeWhile(_ -> !exceedsLimit()).forEach(this::scanLoad);
        while (!scans.isEmpty() && !exceedsLimit()) {
          stageNextLoad();
        }
        return rowCounts;
      } finally {
        scans.forEach(scan -> scan.reader.close());
      }
    }

    private void scanLoad(StoredLoad load) {
      TableVersion table = request.source().selectLoad(load);
      int childCount = request.bucketCount() / table.bucketCount();
      int[] parents = ownBuckets.stream().map(bucket -> bucket / childCount).distinct().toArray();
      int[] columns = IntStream.range(0, request.layout().columns().size()).toArray();
      while (scans.size() >= MAX_OPEN_SCAN_COUNT
          || scans.stream().mapToLong(LoadScan::bytes).sum() >= MAX_OPEN_SCAN_BYTES) {
        stageNextLoad();
      }
      ScanRequest scan =
          new ScanRequest(
              table, parents, columns, List.of(), columns, Batch.DEFAULT_ROW_COUNT, false, account);
      long bytes = load.getSectionBytes() * table.findStoredBuckets(load, parents).length;
      scans.add(new LoadScan(load, table.bucketCount(), bytes, TableScan.open(scan, resources)));
    }

    private void stageNextLoad() {
      LoadScan scan = scans.remove();
      SectionSplitter splitter =
          new SectionSplitter(request.layout(), scan.bucketCount, request.bucketCount());
      BatchBuilder rows = new BatchBuilder(request.layout().getTypes());
      try (TableScan reader = scan.reader) {
        for (Batch batch = reader.read(); batch != null && !exceedsLimit(); batch = reader.read()) {
          int[] rowBuckets = splitter.assignBuckets(reader.getBucket(), batch);
          for (int bucket :
              splitter.getChildren(reader.getBucket()).filter(ownBuckets::contains).toArray()) {
            stageRows(batch, rowBuckets, bucket, rows);
          }
          limitRate((double) scan.load.storedBytes() * batch.rowCount() / scan.load.rowCount());
        }
      }
    }

    private void limitRate(double batchBytes) {
      readBytes += batchBytes;
      Duration lead =
          Duration.ofNanos((long) (readBytes / request.bytesPerSecond() * 1e9))
              .minusNanos(clock.getNanoTime() - startNanos);
      if (lead.compareTo(MIN_PAUSE) >= 0) {
        clock.sleep(lead);
      }
    }

    private void stageRows(Batch batch, int[] rowBuckets, int bucket, BatchBuilder rows) {
      rows.clear();
      for (int start = 0, end = 0; start < rowBuckets.length; start = end) {
        while (end < rowBuckets.length && rowBuckets[end] == rowBuckets[start]) {
          end++;
        }
        if (rowBuckets[start] == bucket) {
          rows.appendRange(batch, start, end);
        }
      }
      StagedLoad load = staging.openLoad(request.loadId());
      encoder.encodeRange(
          rows.build(),
          0,
          rows.getRowCount(),
          (summary, bytes) -> {
            stagedBytes += bytes.length;
            staging.addBatch(load, bucket, new StagedBatch(0, 0, summary, bytes));
          });
      rowCounts[bucket] += rows.getRowCount();
    }
  }
}
