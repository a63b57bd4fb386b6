package dev.trivet.storage.repair;

import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.file.ChunkRun;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.HistoryFile;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.file.RecentFailures;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Reads sections from other workers, and serves their reads. Replicas hold the same bytes, so any
 * slice can come from any of them, also in the middle of a scan.
 */
public final class ReplicaReader implements SectionReader {
  /** An index can exceed the limit of a message, so it is sent in pieces of this size. */
  private static final int INDEX_PIECE_BYTES = 1 << 20;

  /** Asks for the piece of a section's index that starts at {@code offset}, as the payload. */
  @MessageId("replica.read_index")
  record ReadIndex(long loadId, int bucket, int offset) implements Request<IndexHeader> {}

  /** The length of a whole index and, with its last piece, its checksum. */
  record IndexHeader(int length, int checksum) {}

  /** Asks for a {@link ChunkRun}, as the payload. */
  @MessageId("replica.read_chunks")
  record ReadChunks(long loadId, int bucket, int startChunk, int endChunk)
      implements Request<Void> {}

  /** Names a {@link Slice} of a section. */
  public record SliceAddress(int rowGroup, int column, int[] blocks) {}

  /** Asks for the bytes of slices, one after another, as the payload. */
  @MessageId("replica.read_slices")
  public record ReadSlices(long loadId, int bucket, List<SliceAddress> slices)
      implements Request<Void> {}

  /** Has a worker search its retained files for a section. */
  @MessageId("replica.recover_section")
  record RecoverSection(SectionLocation location) implements Request<Void> {}

  /** Asks whether a worker's {@link PositionalRecovery} proposes an index with {@code checksum}. */
  @MessageId("replica.confirm_proposal")
  record ConfirmProposal(long loadId, int bucket, int checksum) implements Request<Boolean> {}

  /** Asks for one block from a {@link RetainedBlockReader}, as the payload. */
  @MessageId("replica.read_retained_block")
  record ReadRetainedBlock(SectionLocation location, SliceAddress block) implements Request<Void> {}

  /** Tests that a worker is not frozen. */
  @MessageId("replica.probe")
  record Probe() implements Request<Boolean> {}

  /** Asks for a worker's {@link Sizing#getReadAheadBytes}. */
  @MessageId("replica.get_read_ahead_bytes")
  record GetReadAheadBytes() implements Request<Long> {}

  /** An index, and a location whose first node is known to have the section. */
  public record RemoteSection(SectionLocation location, SectionIndex index) {}

  private final Transport transport;
  private final SectionStore store;
  private final CachedSlices cache;
  private final HistoryFile historyFile;
  private final RecentFailures<String> unreachableNodes = new RecentFailures<>();
  private final PeerReadWindows windows;
  private final RetainedBlockReader retainedBlocks;

  /** Bounds the memory of concurrent confirmations. */
  private final Object proposalLock = new Object();

  public ReplicaReader(
      Transport transport,
      SectionStore store,
      CachedSlices cache,
      HistoryFile historyFile,
      Sizing sizing) {
    this.cache = cache;
    this.transport = transport;
    this.store = store;
    this.historyFile = historyFile;
    retainedBlocks = new RetainedBlockReader(store, sizing.getColumnBufferBytes());
    windows =
        new PeerReadWindows(
            sizing.getReadAheadBytes(),
            nodeId -> call(nodeId, new GetReadAheadBytes(), new IoAccount()).response());
    transport.addDisconnectListener((nodeId, _) -> windows.removeWindow(nodeId));
    transport.registerOnEventLoop(GetReadAheadBytes.class, _ -> sizing.getReadAheadBytes());
    transport.registerOnEventLoop(Probe.class, _ -> true);
    transport.registerAction(RecoverSection.class, request -> recoverSection(request.location));
    transport.register(ConfirmProposal.class, this::confirmProposal);
    transport.registerWithPayload(
        ReadRetainedBlock.class,
        call -> Reply.ofPayload(serveRetainedBlock(call.request(), call.account())));
    transport.registerWithPayload(ReadIndex.class, call -> serveIndex(call.request()));
    transport.registerWithPayload(
        ReadChunks.class, call -> Reply.ofPayload(serveChunks(call.request(), call.account())));
    transport.registerWithPayload(
        ReadSlices.class, call -> Reply.ofPayload(serveSlices(call.request(), call.account())));
  }

  String getNodeId() {
    return transport.getNodeId();
  }

  @Override
  public boolean hasLocalCopies() {
    return true;
  }

  @Override
  public RemoteSection readIndex(SectionLocation location, IoAccount account) {
    return readFromAnyNode(
        location,
        nodeId -> {
          SectionIndex index = readIndexFrom(nodeId, location, account);
          return new RemoteSection(location.preferNode(nodeId), index);
        });
  }

  /**
   * Uses this worker's own copy only if no other can supply them.
   *
   * @param isCanceled is tested before each request, which may have waited for its node's window
   */
  @Override
  public byte[] readSlices(
      SectionLocation location, List<Slice> slices, IoAccount account, BooleanSupplier isCanceled) {
    int length = slices.stream().mapToInt(Slice::getLength).sum();
    List<SliceAddress> addresses = slices.stream().map(ReplicaReader::createAddress).toList();
    ReadSlices request = new ReadSlices(location.loadId(), location.bucket(), addresses);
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
          Slice.verifyAll(slices, data);
          return data;
        });
  }

  /** Returns an array that starts with the verified bytes of {@code run}. */
  public byte[] readChunks(SectionLocation location, ChunkRun run, IoAccount account) {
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

  /** Has each node of {@code location} that lacks the section search its retained files. */
  void requestRecovery(SectionLocation location, IoAccount account) {
    for (String nodeId : location.nodeIds()) {
      var _ = call(nodeId, new RecoverSection(location), account);
    }
  }

  /** Returns the verified bytes of {@code block} from a retained file that lacks its entry. */
  byte[] readRetainedBlock(SectionLocation location, Slice block, IoAccount account) {
    ReadRetainedBlock request = new ReadRetainedBlock(location, createAddress(block));
    return readFromAnyNode(
        location,
        nodeId -> {
          byte[] data = call(nodeId, request, account).payload();
          Slice.verifyAll(List.of(block), data);
          return data;
        });
  }

  private static SliceAddress createAddress(Slice slice) {
    return new SliceAddress(slice.rowGroup().getNumber(), slice.column(), slice.blocks());
  }

  private byte[] serveRetainedBlock(ReadRetainedBlock request, IoAccount account) {
    historyFile.checkClusterConfirmed();
    SectionLocation location = request.location;
    SectionIndex index = readIndex(location, account).index();
    return retainedBlocks.readSlice(
        location.loadId(), location.bucket(), index, request.block, account);
  }

  /** One search runs at a time, which bounds their memory. */
  private synchronized void recoverSection(SectionLocation location) {
    historyFile.checkClusterConfirmed();
    IoAccount account = BackgroundAccounts.createForMaintenance();
    for (StripedFile file : store.listRetainedFiles(location.loadId())) {
      if (store.findSection(location.loadId(), location.bucket()) == null) {
        new DirectoryRecovery(file, account)
            .findSection(location.bucket())
            .or(
                () ->
                    DiskSet.tryRead(() -> readIndex(location, account).index())
                        .flatMap(
                            index ->
                                new SectionEntrySearch(file, account)
                                    .findSection(location.bucket(), index)))
            .or(() -> recoverByPosition(location, account))
            .ifPresent(store::addSuspectSection);
      }
    }
  }

  private Optional<Section> recoverByPosition(SectionLocation location, IoAccount account) {
    return new PositionalRecovery(store)
        .proposeSection(location.loadId(), location.bucket(), account)
        .filter(
            section -> {
              var request =
                  new ConfirmProposal(
                      location.loadId(), location.bucket(), section.index().computeChecksum());
              return location.nodeIds().stream()
                  .filter(nodeId -> !nodeId.equals(getNodeId()))
                  .anyMatch(nodeId -> call(nodeId, request, account).response());
            });
  }

  /** It takes no lock of {@link #recoverSection}, which two workers can run at once. */
  private boolean confirmProposal(ConfirmProposal request) {
    historyFile.checkClusterConfirmed();
    synchronized (proposalLock) {
      return new PositionalRecovery(store)
          .proposeSection(request.loadId, request.bucket, BackgroundAccounts.createForMaintenance())
          .filter(section -> section.index().computeChecksum() == request.checksum)
          .isPresent();
    }
  }

  private SectionIndex readIndexFrom(String nodeId, SectionLocation location, IoAccount account) {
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
    SectionIndex index = new SectionIndex(bytes.toByteArray());
    if (index.computeChecksum() != reply.response().checksum) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, "the index has a wrong checksum");
    }
    return index;
  }

  private <T> T readFromAnyNode(SectionLocation location, Function<String, T> reader) {
    Map<String, String> failures = new LinkedHashMap<>();
    SqlState state = SqlState.DATA_CORRUPTED;
    boolean isMissingEverywhere = !location.nodeIds().isEmpty();
    for (String nodeId : sortByReachability(location.nodeIds())) {
      try {
        return reader.apply(nodeId);
      } catch (TrivetException e) {
        PeerCalls.checkNotCanceled(e);
        failures.put(nodeId, e.getMessage());
        isMissingEverywhere &= e.getDetail() instanceof ErrorDetail.MissingSection;
        if (e.getSqlState() == SqlState.SNAPSHOT_TOO_OLD) {
          state = state == SqlState.CONNECTION_FAILURE ? state : SqlState.SNAPSHOT_TOO_OLD;
        } else if (!DiskSet.isDiskFailure(e)) {
          unreachableNodes.add(nodeId);
          state = SqlState.CONNECTION_FAILURE;
        }
      }
    }
    throw TrivetException.ofDetail(
        state,
        "no replica of %s can supply bucket %d of load %d: %s"
            .formatted(location.owner(), location.bucket(), location.loadId(), failures),
        state == SqlState.DATA_CORRUPTED
            ? new ErrorDetail.UnreadableSection(
                location.loadId(), location.bucket(), isMissingEverywhere)
            : null);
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
    return PeerCalls.await(reply, () -> transport.call(nodeId, new Probe()));
  }

  private Reply<IndexHeader> serveIndex(ReadIndex request) {
    SectionIndex index = getSection(request.loadId, request.bucket).index();
    int length = index.bytes().length;
    int end = request.offset + Math.min(length - request.offset, INDEX_PIECE_BYTES);
    return new Reply<>(
        new IndexHeader(length, end == length ? index.computeChecksum() : 0),
        Arrays.copyOfRange(index.bytes(), request.offset, end));
  }

  private byte[] serveSlices(ReadSlices request, IoAccount account) {
    // The reader waits for these bytes, so they take turns with this worker's own read-ahead.
    IoAccount ownQueue = new IoAccount();
    ownQueue.setPriority(account.getPriority());
    ownQueue.mergeInto(account);
    return readSection(
        request.loadId,
        request.bucket,
        section -> {
          List<RowGroupIndex> rowGroups = section.index().readRowGroups();
          List<Slice> slices =
              request.slices.stream()
                  .map(
                      slice -> new Slice(rowGroups.get(slice.rowGroup), slice.column, slice.blocks))
                  .toList();
          return cache.copySlices(
              request.loadId,
              request.bucket,
              slices,
              missing -> store.readSlices(section, missing, ownQueue));
        });
  }

  private byte[] serveChunks(ReadChunks request, IoAccount account) {
    return readSection(
        request.loadId,
        request.bucket,
        section -> {
          ChunkRun run =
              new ChunkRun(section.index().readRowGroups(), request.startChunk, request.endChunk);
          return store.readChunks(section, run, account);
        });
  }

  /** Runs {@code reader}, and again if the section has moved to a new file meanwhile. */
  private byte[] readSection(long loadId, int bucket, Function<Section, byte[]> reader) {
    Section section = getSection(loadId, bucket);
    try {
      return reader.apply(section);
    } catch (TrivetException e) {
      if (getSection(loadId, bucket).equals(section)) {
        throw e;
      }
      return readSection(loadId, bucket, reader);
    }
  }

  private Section getSection(long loadId, int bucket) {
    // Peers ask every recorded replica, and the ids of loads from old catalog formats can repeat.
    historyFile.checkClusterConfirmed();
    return store.getSection(loadId, bucket);
  }
}
