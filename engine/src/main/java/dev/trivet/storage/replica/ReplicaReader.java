package dev.trivet.storage.replica;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Sizing;
import dev.trivet.io.rpc.Reply;
import dev.trivet.io.rpc.Request;
import dev.trivet.io.rpc.Transport;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.format.ChunkRange;
import dev.trivet.storage.format.ChunkRun;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.Rowset;
import dev.trivet.storage.format.RowsetIndex;
import dev.trivet.storage.resource.PeerCalls;
import dev.trivet.storage.resource.RecentFailures;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Reads rowsets from other workers, and serves their reads. Replicas hold the same bytes, so any
 * chunk range can come from any of them, also in the middle of a scan.
 */
public final class ReplicaReader {
  /** An index can exceed the limit of a message, so it is sent in pieces of this size. */
  private static final int INDEX_PIECE_BYTES = 1 << 20;

  /** Asks for the piece of a rowset's index that starts at {@code offset}, as the payload. */
  record ReadIndex(long loadId, int bucket, int offset) implements Request<IndexHeader> {}

  /** The length of a whole index and, with its last piece, its checksum. */
  record IndexHeader(int length, int checksum) {}

  /** Asks for a {@link ChunkRun}, as the payload. */
  record ReadChunks(long loadId, int bucket, int startChunk, int endChunk)
      implements Request<Void> {}

  /** Names a {@link ChunkRange} of a rowset. */
  record ChunkRangeAddress(int rowGroup, int column, int[] extents) {}

  /** Asks for the bytes of chunk ranges, one after another, as the payload. */
  record ReadChunkRanges(long loadId, int bucket, List<ChunkRangeAddress> chunkRanges)
      implements Request<Void> {}

  /** Tests that a worker is not frozen. */
  record Probe() implements Request<Boolean> {}

  /** Asks for a worker's {@link Sizing#getReadAheadBytes}. */
  record GetReadAheadBytes() implements Request<Long> {}

  /** An index, and a location whose first node is known to have the rowset. */
  public record RemoteRowset(RowsetLocation location, RowsetIndex index) {}

  private final Transport transport;
  private final RowsetStore store;
  private final HistoryFile historyFile;
  private final RecentFailures<String> unreachableNodes;
  private final PeerReadWindows windows;

  /** The replies that wait for a disk or the link. Those that do not fit fail their own reads. */
  private final HeapAccount replyAccount = new HeapAccount(_ -> {});

  public ReplicaReader(
      Transport transport, RowsetStore store, HistoryFile historyFile, Sizing sizing) {
    this.transport = transport;
    unreachableNodes = new RecentFailures<>(transport.getClock());
    this.store = store;
    this.historyFile = historyFile;
    windows =
        new PeerReadWindows(
            sizing.getReadAheadBytes(),
            nodeId -> call(nodeId, new GetReadAheadBytes(), new IoAccount()).response());
    transport.addDisconnectListener((nodeId, _) -> windows.removeWindow(nodeId));
    transport.registerOnEventLoop(GetReadAheadBytes.class, _ -> sizing.getReadAheadBytes());
    transport.registerOnEventLoop(Probe.class, _ -> true);
    transport.registerWithPayload(ReadIndex.class, call -> serveIndex(call.request()));
    transport.registerWithPayload(
        ReadChunks.class, call -> Reply.ofPayload(serveChunks(call.request(), call.account())));
    transport.registerWithPayload(
        ReadChunkRanges.class,
        call -> Reply.ofPayload(serveChunkRanges(call.request(), call.account())));
  }

  public RemoteRowset readIndex(RowsetLocation location, IoAccount account) {
    return readFromAnyNode(
        location,
        nodeId -> {
          RowsetIndex index = readIndexFrom(nodeId, location, account);
          List<String> nodeIds =
              location.nodeIds().stream()
                  .sorted(Comparator.comparing(id -> !id.equals(nodeId)))
                  .toList();
          return new RemoteRowset(location.withNodeIds(nodeIds), index);
        });
  }

  /**
   * Returns the verified bytes of chunk ranges of one rowset, followed by a decoder's padding. It
   * uses this worker's own copy only if no other can supply them.
   *
   * @param isCanceled is tested before each request, which may have waited for its node's window
   */
  public byte[] readChunkRanges(
      RowsetLocation location,
      List<ChunkRange> chunkRanges,
      IoAccount account,
      BooleanSupplier isCanceled) {
    int length = chunkRanges.stream().mapToInt(ChunkRange::getLength).sum();
    List<ChunkRangeAddress> addresses =
        chunkRanges.stream()
            .map(
                chunkRange ->
                    new ChunkRangeAddress(
                        chunkRange.rowGroup().getNumber(),
                        chunkRange.column(),
                        chunkRange.extents()))
            .toList();
    ReadChunkRanges request = new ReadChunkRanges(location.loadId(), location.bucket(), addresses);
    List<String> nodeIds =
        location.nodeIds().stream()
            .sorted(Comparator.comparing(transport.getNodeId()::equals))
            .toList();
    return readFromAnyNode(
        location.withNodeIds(nodeIds),
        nodeId -> {
          byte[] data =
              windows.runInWindow(
                  nodeId,
                  length,
                  () -> {
                    if (isCanceled.getAsBoolean()) {
                      throw new TrivetException(
                          SqlState.QUERY_CANCELED, "the scan has canceled the read");
                    }
                    return call(nodeId, request, account).payload();
                  });
          ChunkRange.verifyAll(chunkRanges, data);
          return data;
        });
  }

  /** Returns an array that starts with the verified bytes of {@code run}. */
  byte[] readChunks(RowsetLocation location, ChunkRun run, IoAccount account) {
    ReadChunks request =
        new ReadChunks(location.loadId(), location.bucket(), run.startChunk(), run.endChunk());
    return readFromAnyNode(
        location,
        nodeId -> {
          byte[] data =
              windows.runInWindow(
                  nodeId, run.getLength(), () -> call(nodeId, request, account).payload());
          run.verify(data);
          return data;
        });
  }

  private RowsetIndex readIndexFrom(String nodeId, RowsetLocation location, IoAccount account) {
    ByteOutput bytes = new ByteOutput();
    Reply<IndexHeader> reply;
    do {
      reply =
          call(
              nodeId,
              new ReadIndex(location.loadId(), location.bucket(), bytes.getSize()),
              account);
      bytes.writeBytes(reply.payload(), 0, reply.payload().length);
    } while (bytes.getSize() < reply.response().length);
    RowsetIndex index = new RowsetIndex(bytes.toByteArray());
    if (index.computeChecksum() != reply.response().checksum) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, "the index has a wrong checksum");
    }
    return index;
  }

  private <T> T readFromAnyNode(RowsetLocation location, Function<String, T> reader) {
    Map<String, String> failures = new LinkedHashMap<>();
    SqlState state = SqlState.DATA_CORRUPTED;
    for (String nodeId : sortByReachability(location.nodeIds())) {
      try {
        return reader.apply(nodeId);
      } catch (TrivetException e) {
        PeerCalls.rethrowStatementError(e);
        failures.put(nodeId, e.getMessage());
        if (!DiskSet.isDiskFailure(e)) {
          unreachableNodes.add(nodeId);
          state = SqlState.CONNECTION_FAILURE;
        }
      }
    }
    throw new TrivetException(
        state,
        "no replica of %s can supply bucket %d of load %d: %s"
            .formatted(location.owner(), location.bucket(), location.loadId(), failures));
  }

  /** Puts a node that failed recently last, so that a frozen one costs one timeout, not many. */
  private List<String> sortByReachability(List<String> nodeIds) {
    Map<Boolean, List<String>> groups =
        nodeIds.stream()
            .collect(
                Collectors.groupingBy(
                    unreachableNodes::contains, TreeMap::new, Collectors.toList()));
    return groups.values().stream().flatMap(List::stream).toList();
  }

  private <R> Reply<R> call(String nodeId, Request<R> request, IoAccount account) {
    CompletableFuture<Reply<R>> reply = transport.call(nodeId, request, Reply.NO_PAYLOAD, account);
    return PeerCalls.await(transport, reply, () -> transport.call(nodeId, new Probe()));
  }

  private Reply<IndexHeader> serveIndex(ReadIndex request) {
    RowsetIndex index = getRowset(request.loadId, request.bucket).index();
    int length = index.bytes().length;
    int end = request.offset + Math.min(length - request.offset, INDEX_PIECE_BYTES);
    return new Reply<>(
        new IndexHeader(length, end == length ? index.computeChecksum() : 0),
        Arrays.copyOfRange(index.bytes(), request.offset, end));
  }

  private byte[] serveChunkRanges(ReadChunkRanges request, IoAccount account) {
    // The reader waits for these bytes, so they take turns with this worker's own read-ahead.
    IoAccount ownQueue = new IoAccount();
    ownQueue.setPriority(account.getPriority());
    ownQueue.mergeInto(account);
    return readRowset(
        request.loadId,
        request.bucket,
        rowset -> {
          List<RowGroupIndex> rowGroups = rowset.index().readRowGroups();
          List<ChunkRange> chunkRanges =
              request.chunkRanges.stream()
                  .map(
                      chunkRange ->
                          new ChunkRange(
                              rowGroups.get(chunkRange.rowGroup),
                              chunkRange.column,
                              chunkRange.extents))
                  .toList();
          return store.readChunkRanges(rowset, chunkRanges, ownQueue);
        });
  }

  private byte[] serveChunks(ReadChunks request, IoAccount account) {
    return readRowset(
        request.loadId,
        request.bucket,
        rowset -> {
          ChunkRun run =
              new ChunkRun(rowset.index().readRowGroups(), request.startChunk, request.endChunk);
          return store.readChunks(rowset, run, account);
        });
  }

  /** Runs {@code reader}, and again if the rowset has moved to a new file meanwhile. */
  private byte[] readRowset(long loadId, int bucket, Function<Rowset, byte[]> reader) {
    Rowset rowset = getRowset(loadId, bucket);
    try {
      return replyAccount.callTask(() -> reader.apply(rowset));
    } catch (TrivetException e) {
      if (getRowset(loadId, bucket).equals(rowset)) {
        throw e;
      }
      return readRowset(loadId, bucket, reader);
    }
  }

  private Rowset getRowset(long loadId, int bucket) {
    // Peers ask every recorded replica, and the ids of loads from old catalog formats can repeat.
    historyFile.checkClusterConfirmed();
    Rowset rowset = store.findRowset(loadId, bucket);
    if (rowset == null) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, "the node does not store the rowset");
    }
    return rowset;
  }
}
