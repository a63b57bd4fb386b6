package dev.trivet.storage.write;

import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.table.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a replica of an unsealed load, while each row stays on two workers. The old replica
 * keeps the batches that it has, and redirects the writers to a substitute for each bucket. So the
 * substitute has a suffix of each writer's batches, and before the seal it fetches the earlier ones
 * from either replica.
 */
public final class StagedRowTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(StagedRowTransfer.class);
  private static final int DISK_REQUESTS_PER_REPLY = 4;
  private static final int MAX_REPLY_BYTES = 8 << 20;

  public record Substitutes(Map<Integer, String> nodeIdsByBucket) {
    static final Substitutes NONE = new Substitutes(Map.of());
  }

  /** Has a worker refuse further rows of the load. */
  @MessageId("storage.redirect_rows")
  public record RedirectRows(long loadId, Substitutes substitutes) implements Request<Void> {}

  /** From a writer whose rows were refused. The reply is empty without a {@link RedirectRows}. */
  @MessageId("storage.get_substitutes")
  public record GetSubstitutes(long loadId) implements Request<Substitutes> {}

  /** A bucket with {@code rowCount} rows in all, and its replicas in the order of preference. */
  public record BucketSource(int bucket, long rowCount, List<String> nodeIds) {}

  /** To a substitute, after all writers have finished. Returns the buckets that it has in full. */
  @MessageId("storage.fetch_staged_rows")
  public record FetchStagedRows(long loadId, List<BucketSource> sources)
      implements Request<List<Integer>> {}

  /**
   * Returns some of the last batches that precede their writer's entry of {@code endSequences},
   * each as a writer id and a {@link BatchEntry}. The payload is empty if there is none.
   */
  @MessageId("storage.read_staged_rows")
  public record ReadStagedRows(long loadId, int bucket, Map<Long, Integer> endSequences)
      implements Request<Void> {}

  private final Transport transport;
  private final StagingArea staging;
  private final DiskSet disks;
  private final IoAccount account;

  public StagedRowTransfer(
      Transport transport, StagingArea staging, DiskSet disks, IoAccount account) {
    this.transport = transport;
    this.staging = staging;
    this.disks = disks;
    this.account = account;
  }

  public List<Integer> fetchRows(FetchStagedRows request) {
    Set<String> failedIds = new HashSet<>();
    List<Integer> completeBuckets = new ArrayList<>();
    for (BucketSource source : request.sources) {
      StagedBucket bucket = staging.openLoad(request.loadId).openBucket(source.bucket);
      for (String nodeId : source.nodeIds) {
        if (bucket.getSize().rowCount() < source.rowCount && !failedIds.contains(nodeId)) {
          try {
            fetchEarlierBatches(request.loadId, source, nodeId);
          } catch (TrivetException e) {
            PeerCalls.checkNotCanceled(e);
            LOG.warn("could not fetch load {} from {}: {}", request.loadId, nodeId, e.getMessage());
            failedIds.add(nodeId);
          }
        }
      }
      // No batch is staged twice, so the count proves that none is missing.
      if (bucket.getSize().rowCount() == source.rowCount) {
        completeBuckets.add(source.bucket);
      }
    }
    return completeBuckets;
  }

  public Reply<Void> readRows(ReadStagedRows request) {
    StagedLoad load = staging.openLoad(request.loadId);
    List<StagedBatch> earlier =
        load.openBucket(request.bucket).listBatches(load).reversed().stream()
            .filter(
                batch ->
                    batch.sequence
                        < request.endSequences.getOrDefault(batch.writerId, Integer.MAX_VALUE))
            .toList();
    if (earlier.isEmpty()) {
      return Reply.ofPayload(Reply.NO_PAYLOAD);
    }
    List<StagedBatch> batches =
        Groups.cutByWeight(earlier, batch -> batch.length, getReplyBytes(disks)).getFirst();
    return Reply.ofPayload(encodeBatches(load, request.bucket, batches));
  }

  static int getReplyBytes(DiskSet disks) {
    return Math.min(DISK_REQUESTS_PER_REPLY * disks.getRequestBytes(), MAX_REPLY_BYTES);
  }

  /** Returns a writer id and a {@link BatchEntry} for each of {@code batches}. */
  static byte[] encodeBatches(StagedLoad load, int bucket, List<StagedBatch> batches) {
    ByteOutput output = new ByteOutput();
    Iterator<byte[]> contents = load.readBatches(batches).iterator();
    for (StagedBatch batch : batches) {
      output.writeSignedVarLong(batch.writerId);
      new BatchEntry(bucket, batch.sequence, batch.summary, contents.next()).write(output);
    }
    return output.toByteArray();
  }

  /** Extends each writer's suffix backwards, so that another source can continue at any point. */
  private void fetchEarlierBatches(long loadId, BucketSource source, String nodeId) {
    StagedLoad load = staging.openLoad(loadId);
    StagedBucket bucket = load.openBucket(source.bucket);
    Map<Long, Integer> endSequences = new HashMap<>();
    bucket
        .listBatches(load)
        .forEach(batch -> endSequences.merge(batch.writerId, batch.sequence, Math::min));
    while (bucket.getSize().rowCount() < source.rowCount) {
      var request = new ReadStagedRows(loadId, source.bucket, endSequences);
      byte[] payload =
          PeerCalls.await(
                  transport.call(nodeId, request, Reply.NO_PAYLOAD, account),
                  () -> transport.call(nodeId, new GetSubstitutes(loadId)))
              .payload();
      if (payload.length == 0) {
        return;
      }
      for (ByteInput input = new ByteInput(payload, 0); input.getPosition() < payload.length; ) {
        long writerId = input.readSignedVarLong();
        BatchEntry entry = BatchEntry.read(input);
        staging.addEntry(loadId, writerId, entry);
        endSequences.put(writerId, entry.sequence());
      }
    }
  }
}
