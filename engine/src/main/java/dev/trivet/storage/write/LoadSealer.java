package dev.trivet.storage.write;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.file.SectionFileWriter;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.WriteMemory;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Turns staged rows into durable sections. A large load becomes several files: one is encoded while
 * another is written, and each frees its staged rows when it is durable.
 */
public final class LoadSealer {
  /** With this divisor, the buffers of any file fit a worker's heap margin. */
  private static final int MAX_COLUMN_BUFFER_REDUCTION = 4;

  /** A staged bucket's size, and the memory that sorting it in one piece would take. */
  private record BucketSize(int bucket, long bytes, long sortBytes) {}

  private final StagingArea staging;
  private final SectionStore store;
  private final SharedSeals sharedSeals;
  private final EncoderSlots encoders;
  private final WriteMemory writeMemory;
  private final Sizing sizing;
  private final CpuScheduler cpu;
  private final Queue<Long> clientSealStartNanos = new ConcurrentLinkedQueue<>();
  private final Map<Long, CompletableFuture<Void>> sealEndsByLoad = new ConcurrentHashMap<>();
  private final IoAccount account = BackgroundAccounts.createForLoads();

  public LoadSealer(
      StagingArea staging,
      SectionStore store,
      SharedSeals sharedSeals,
      EncoderSlots encoders,
      WriteMemory writeMemory,
      Sizing sizing,
      CpuScheduler cpu) {
    this.staging = staging;
    this.store = store;
    this.sharedSeals = sharedSeals;
    this.encoders = encoders;
    this.writeMemory = writeMemory;
    this.sizing = sizing;
    this.cpu = cpu;
  }

  boolean isSealed(long loadId, int bucket) {
    return store.isIntact(loadId, bucket);
  }

  SealedSections seal(SealLoad request) {
    List<ObservedDomain> domains = sharedSeals.writeSections(request, this::writeFiles);
    // The coordinator still needs the rows that this worker has received as a fallback.
    if (staging.getWrittenBuckets(request.loadId()).keySet().stream()
        .allMatch(bucket -> bucket < request.bucketCount())) {
      staging.closeLoad(request.loadId());
    }
    return new SealedSections(summarizeSections(request.loadId(), request.buckets()), domains);
  }

  /**
   * Like {@link #seal}, for a load that a client waits for. A repeated request first waits for the
   * running one.
   */
  public SealedSections sealClientLoad(SealLoad request) {
    return runClientSeal(request.loadId(), () -> seal(request));
  }

  /** Runs {@code action} while no other seal of the load runs. */
  <T> T runClientSeal(long loadId, Supplier<T> action) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    for (CompletableFuture<Void> running;
        (running = sealEndsByLoad.putIfAbsent(loadId, end)) != null; ) {
      Futures.await(running.copy());
    }
    Long startNanos = System.nanoTime();
    clientSealStartNanos.add(startNanos);
    try {
      return action.get();
    } finally {
      clientSealStartNanos.remove(startNanos);
      sealEndsByLoad.remove(loadId);
      end.complete(null);
    }
  }

  public long getLongestClientSealNanos() {
    Long startNanos = clientSealStartNanos.peek();
    return startNanos == null ? 0 : System.nanoTime() - startNanos;
  }

  List<SectionSummary> summarizeSections(long loadId, int[] buckets) {
    return store.summarizeSections(loadId, Arrays.stream(buckets));
  }

  /**
   * Writes those of the request's buckets that are not yet sealed, and returns all their domains.
   */
  List<ObservedDomain> writeFiles(SealLoad request) {
    List<BucketSize> buckets =
        IntStream.range(0, request.buckets().length)
            .filter(i -> !isSealed(request.loadId(), request.buckets()[i]))
            .mapToObj(
                i -> measureBucket(request.loadId(), request.buckets()[i], request.rowCounts()[i]))
            .toList();
    // The rows of a repeated request are no longer staged, so their domains are unknown.
    List<ObservedDomain> sealedDomains =
        buckets.size() == request.buckets().length
            ? List.of()
            : Collections.nCopies(request.layout().columns().size(), ObservedDomain.UNKNOWN);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        var files =
            Groups.cutByWeight(
                    buckets, BucketSize::bytes, sizing.getDataFileBytes(store.getFreeBytes()))
                .stream()
                .map(
                    group ->
                        CompletableFuture.supplyAsync(() -> writeFile(request, group), threads))
                .toList();
        return Futures.awaitAll(files).stream().reduce(sealedDomains, ObservedDomain::mergeColumns);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  /** Throws unless the bucket has {@code expectedRowCount} staged rows. */
  private BucketSize measureBucket(long loadId, int bucket, long expectedRowCount) {
    StagedBucket.Size size = staging.openLoad(loadId).openBucket(bucket).getSize();
    long rowCount = size.rowCount();
    if (rowCount != expectedRowCount || rowCount == 0) {
      // A restart discards the staged rows, so only an excess shows corruption.
      throw new TrivetException(
          rowCount < expectedRowCount ? SqlState.SERIALIZATION_FAILURE : SqlState.DATA_CORRUPTED,
          "the worker staged %d rows of load %d for bucket %d, but the writers sent %d"
              .formatted(rowCount, loadId, bucket, expectedRowCount));
    }
    return new BucketSize(
        bucket, size.bytes(), SectionSorter.fitsRowGroup(size.weight()) ? 0 : size.bytes());
  }

  private List<ObservedDomain> writeFile(SealLoad request, List<BucketSize> buckets) {
    StagedLoad load = staging.openLoad(request.loadId());
    long bytes = buckets.stream().mapToLong(BucketSize::bytes).sum();
    long sortBytes = buckets.stream().mapToLong(BucketSize::sortBytes).max().orElseThrow();
    AtomicReference<List<ObservedDomain>> domains = new AtomicReference<>();
    long columnBufferBytes = Math.min(bytes, sizing.getColumnBufferBytes());
    long sortBufferBytes = Math.min(sortBytes, sizing.getSealSortBytes());
    writeMemory.runWithMemory(
        columnBufferBytes + sortBufferBytes,
        columnBufferBytes / MAX_COLUMN_BUFFER_REDUCTION + sortBufferBytes,
        reservedBytes ->
            store.writeFile(
                request.loadId(),
                account,
                file -> {
                  if (reservedBytes < columnBufferBytes + sortBufferBytes) {
                    file.limitBuffer(reservedBytes - sortBufferBytes);
                  }
                  domains.set(encodeSections(request, load, buckets, file));
                }));
    buckets.forEach(size -> load.discardBucket(size.bucket));
    return requireNonNull(domains.get());
  }

  private List<ObservedDomain> encodeSections(
      SealLoad request, StagedLoad load, List<BucketSize> buckets, SectionFileWriter file) {
    EncoderQueue queue = new EncoderQueue(encoders);
    FileEncoder encoder = new FileEncoder(request, load, file, queue, cpu);
    for (BucketSize size : buckets) {
      // A sort's intermediate batches are staged under a negative number, which is never sealed.
      int scratchBucket = ~size.bucket;
      encoder.addSection(
          size.bucket,
          new SectionSorter(
              request.layout(),
              load.openBucket(size.bucket).listBatches(load),
              load,
              queue,
              sizing.getSealSortBytes(),
              batch -> staging.addBatch(load, scratchBucket, batch)));
      queue.submitAction(() -> load.discardBucket(scratchBucket));
    }
    return encoder.finishSections();
  }
}
