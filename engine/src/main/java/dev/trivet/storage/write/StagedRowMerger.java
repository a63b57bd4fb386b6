package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.table.Groups;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.write.StagedRowTransfer.GetSubstitutes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals a bucket whose batches no single worker has, or has the space for. It fetches the union of
 * the batches that the replicas and the {@link FallbackRouter fallbacks} have staged. A writer and
 * a sequence number identify a batch, so the row count of the union proves that it is complete.
 * Before the seal, it likewise fetches the batches that a failure has left with one copy.
 */
public final class StagedRowMerger {
  private static final Logger LOG = LoggerFactory.getLogger(StagedRowMerger.class);

  /** Returns all staged buckets of the load, and those of {@code buckets} that are sealed. */
  @MessageId("storage.list_staged_buckets")
  public record ListStagedBuckets(long loadId, int[] buckets) implements Request<StagedBuckets> {}

  /** The keys of {@code rowCounts} include the numbers under which a fallback stages. */
  public record StagedBuckets(Map<Integer, Long> rowCounts, List<Integer> sealedBuckets) {}

  /** A key of the {@link StagedBuckets#rowCounts} of {@code nodeId}. */
  public record BatchSource(String nodeId, int stagedBucket) {}

  /** Like {@code seal}, after a fetch from each bucket's sources. It leaves the load open. */
  @MessageId("storage.merge_staged_rows")
  public record MergeStagedRows(SealLoad seal, Map<Integer, List<BatchSource>> sourcesByBucket)
      implements Request<MergedSections> {}

  /** The domains are not exact if a bucket was already sealed. */
  public record MergedSections(SealedSections sealed, boolean hasExactDomains) {}

  /** The first of {@code targetIds} that lacks a batch makes its second copy. */
  public record BucketCopy(int bucket, List<BatchSource> sources, List<String> targetIds) {}

  /** Stages second copies as a fallback does. Returns whether all sources have answered. */
  @MessageId("storage.copy_staged_batches")
  public record CopyStagedBatches(long loadId, int bucketCount, List<BucketCopy> copies)
      implements Request<Boolean> {}

  record BatchId(long writerId, int sequence, int length) {
    static BatchId identifyBatch(StagedBatch batch) {
      return new BatchId(batch.writerId, batch.sequence, batch.length);
    }
  }

  @MessageId("storage.list_staged_batches")
  record ListStagedBatches(long loadId, int stagedBucket) implements Request<List<BatchId>> {}

  /** The payload has a writer id and a {@link BatchEntry} for each batch. */
  @MessageId("storage.read_staged_batches")
  record ReadStagedBatches(long loadId, int stagedBucket, List<BatchId> batchIds)
      implements Request<Void> {}

  private final Transport transport;
  private final StagingArea staging;
  private final LoadSealer sealer;
  private final DiskSet disks;
  private final IoAccount account;

  public StagedRowMerger(
      Transport transport,
      StagingArea staging,
      LoadSealer sealer,
      DiskSet disks,
      IoAccount account) {
    this.transport = transport;
    this.staging = staging;
    this.sealer = sealer;
    this.disks = disks;
    this.account = account;
  }

  public void registerHandlers() {
    transport.register(ListStagedBuckets.class, this::listBuckets);
    transport.register(
        MergeStagedRows.class,
        request -> sealer.runClientSeal(request.seal.loadId(), () -> sealUnion(request)));
    transport.register(CopyStagedBatches.class, this::copyBatches);
    transport.register(
        ListStagedBatches.class,
        request ->
            listBatches(request.loadId, request.stagedBucket).stream()
                .map(BatchId::identifyBatch)
                .toList());
    transport.registerWithPayload(ReadStagedBatches.class, call -> readBatches(call.request()));
  }

  private StagedBuckets listBuckets(ListStagedBuckets request) {
    Map<Integer, Long> rowCounts = new HashMap<>();
    staging
        .getWrittenBuckets(request.loadId)
        .forEach((bucket, staged) -> rowCounts.put(bucket, staged.getSize().rowCount()));
    return new StagedBuckets(
        rowCounts,
        Arrays.stream(request.buckets)
            .filter(bucket -> sealer.isSealed(request.loadId, bucket))
            .boxed()
            .toList());
  }

  private MergedSections sealUnion(MergeStagedRows request) {
    SealLoad seal = request.seal;
    StagedLoad _ = staging.reopenLoad(seal.loadId());
    BatchFetcher fetcher = new BatchFetcher(seal.loadId());
    boolean hasExactDomains = true;
    for (int index = 0; index < seal.buckets().length; index++) {
      int bucket = seal.buckets()[index];
      if (sealer.isSealed(seal.loadId(), bucket)) {
        hasExactDomains = false;
      } else {
        fetchUnion(
            fetcher,
            bucket,
            request.sourcesByBucket.getOrDefault(bucket, List.of()),
            seal.rowCounts()[index]);
      }
    }
    List<ObservedDomain> domains = sealer.writeFiles(seal);
    return new MergedSections(
        new SealedSections(sealer.summarizeSections(seal.loadId(), seal.buckets()), domains),
        hasExactDomains);
  }

  private void fetchUnion(
      BatchFetcher fetcher, int bucket, List<BatchSource> sources, long expectedRowCount) {
    long loadId = fetcher.loadId;
    Map<BatchId, Integer> rowCounts = new HashMap<>();
    listBatches(loadId, bucket)
        .forEach(batch -> rowCounts.put(BatchId.identifyBatch(batch), batch.summary.rowCount()));
    Comparator<BatchSource> localFirst =
        Comparator.comparing(source -> !source.nodeId.equals(transport.getNodeId()));
    for (BatchSource source : sources.stream().sorted(localFirst).toList()) {
      List<BatchId> missingIds =
          fetcher.listBatchIds(source).stream().filter(id -> !rowCounts.containsKey(id)).toList();
      rowCounts.putAll(fetcher.fetchBatches(source, missingIds, bucket));
    }
    // The seal's own count would include a duplicate from a message that arrives late.
    long rowCount = rowCounts.values().stream().mapToLong(Integer::longValue).sum();
    if (rowCount < expectedRowCount) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "the workers staged %d rows of load %d for bucket %d, but the writers sent %d"
              .formatted(rowCount, loadId, bucket, expectedRowCount));
    }
  }

  private boolean copyBatches(CopyStagedBatches request) {
    BatchFetcher fetcher = new BatchFetcher(request.loadId);
    for (BucketCopy copy : request.copies) {
      Map<BatchSource, List<BatchId>> listings = new HashMap<>();
      Map<BatchId, String> holderIds = new HashMap<>();
      Set<BatchId> duplicatedIds = new HashSet<>();
      for (BatchSource source : copy.sources) {
        List<BatchId> batchIds = fetcher.listBatchIds(source);
        listings.put(source, batchIds);
        batchIds.stream()
            .filter(id -> !holderIds.computeIfAbsent(id, _ -> source.nodeId).equals(source.nodeId))
            .forEach(duplicatedIds::add);
      }
      listings.forEach(
          (source, batchIds) -> {
            if (copy.targetIds.stream()
                .filter(nodeId -> !nodeId.equals(source.nodeId))
                .limit(1)
                .anyMatch(transport.getNodeId()::equals)) {
              var _ =
                  fetcher.fetchBatches(
                      source,
                      batchIds.stream().filter(duplicatedIds::add).toList(),
                      copy.bucket + request.bucketCount);
            }
          });
    }
    return fetcher.failedIds.isEmpty();
  }

  private List<StagedBatch> listBatches(long loadId, int stagedBucket) {
    StagedLoad load = staging.openLoad(loadId);
    return load.openBucket(stagedBucket).listBatches(load);
  }

  private Reply<Void> readBatches(ReadStagedBatches request) {
    Set<BatchId> batchIds = new HashSet<>(request.batchIds);
    List<StagedBatch> batches =
        listBatches(request.loadId, request.stagedBucket).stream()
            .filter(batch -> batchIds.remove(BatchId.identifyBatch(batch)))
            .toList();
    return Reply.ofPayload(
        StagedRowTransfer.encodeBatches(
            staging.openLoad(request.loadId), request.stagedBucket, batches));
  }

  /** Omits a source after its first failure, because another one may have the same batches. */
  private final class BatchFetcher {
    private final long loadId;
    private final Set<String> failedIds = new HashSet<>();

    BatchFetcher(long loadId) {
      this.loadId = loadId;
    }

    /** Returns each id once. */
    List<BatchId> listBatchIds(BatchSource source) {
      Reply<List<BatchId>> reply =
          callSource(source, new ListStagedBatches(loadId, source.stagedBucket));
      return reply == null ? List.of() : reply.response().stream().distinct().toList();
    }

    /** Stages the batches under {@code stagedBucket}, and returns the row count of each. */
    Map<BatchId, Integer> fetchBatches(
        BatchSource source, List<BatchId> batchIds, int stagedBucket) {
      Map<BatchId, Integer> rowCounts = new HashMap<>();
      int replyBytes = StagedRowTransfer.getReplyBytes(disks);
      for (List<BatchId> group : Groups.cutByWeight(batchIds, BatchId::length, replyBytes)) {
        Reply<Void> reply =
            callSource(source, new ReadStagedBatches(loadId, source.stagedBucket, group));
        if (reply == null) {
          break;
        }
        for (ByteInput input = new ByteInput(reply.payload(), 0);
            input.getPosition() < reply.payload().length; ) {
          long writerId = input.readSignedVarLong();
          BatchEntry entry = BatchEntry.read(input);
          BatchId id = new BatchId(writerId, entry.sequence(), entry.bytes().length);
          if (rowCounts.putIfAbsent(id, entry.summary().rowCount()) == null) {
            staging.addEntry(
                loadId,
                writerId,
                new BatchEntry(stagedBucket, entry.sequence(), entry.summary(), entry.bytes()));
          }
        }
      }
      return rowCounts;
    }

    private <R> @Nullable Reply<R> callSource(BatchSource source, Request<R> request) {
      if (failedIds.contains(source.nodeId)) {
        return null;
      }
      try {
        return PeerCalls.await(
            transport.call(source.nodeId, request, Reply.NO_PAYLOAD, account),
            () -> transport.call(source.nodeId, new GetSubstitutes(loadId)));
      } catch (TrivetException error) {
        PeerCalls.checkNotCanceled(error);
        LOG.warn("could not fetch load {} from {}: {}", loadId, source.nodeId, error.getMessage());
        failedIds.add(source.nodeId);
        return null;
      }
    }
  }
}
