package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Reply;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Reads sections from other workers, and serves their reads. Replicas hold the same bytes, so any
 * slice can come from any of them, also in the middle of a scan.
 */
final class ReplicaReader {
  /** Asks for a section's index, as the payload. The response is its checksum. */
  record ReadIndex(long loadId, int bucket) implements Request<Integer> {}

  /** Asks for a {@link Slice}, as the payload. */
  record ReadSlice(long loadId, int bucket, int rowGroup, int[] columns, int[] blocks)
      implements Request<Void> {}

  /** Tests that a worker is not frozen. */
  record Probe() implements Request<Boolean> {}

  /** An index, and a location whose first node is known to have the section. */
  record RemoteSection(SectionLocation location, SectionIndex index) {}

  private final Transport transport;
  private final SectionStore store;
  private final HistoryFile historyFile;
  private final RecentFailures<String> unreachableNodes = new RecentFailures<>();

  ReplicaReader(Transport transport, SectionStore store, HistoryFile historyFile) {
    this.transport = transport;
    this.store = store;
    this.historyFile = historyFile;
    transport.registerOnEventLoop(Probe.class, _ -> true);
    transport.registerWithPayload(
        ReadIndex.class,
        call -> {
          SectionIndex index = getSection(call.request().loadId, call.request().bucket).index();
          return new Reply<>(index.computeChecksum(), index.bytes());
        });
    transport.registerWithPayload(
        ReadSlice.class, call -> Reply.ofPayload(serveSlice(call.request(), call.account())));
  }

  RemoteSection readIndex(SectionLocation location, IoAccount account) {
    return readFromAnyNode(
        location,
        nodeId -> {
          Reply<Integer> reply =
              call(nodeId, new ReadIndex(location.loadId(), location.bucket()), account);
          SectionIndex index = new SectionIndex(reply.payload());
          if (index.computeChecksum() != reply.response()) {
            throw new TrivetException(SqlState.DATA_CORRUPTED, "the index has a wrong checksum");
          }
          List<String> nodeIds =
              location.nodeIds().stream()
                  .sorted(Comparator.comparing(id -> !id.equals(nodeId)))
                  .toList();
          return new RemoteSection(location.withNodeIds(nodeIds), index);
        });
  }

  /** Returns the verified bytes of a slice, followed by a decoder's padding. */
  byte[] readSlice(SectionLocation location, Slice slice, IoAccount account) {
    ReadSlice request =
        new ReadSlice(
            location.loadId(),
            location.bucket(),
            slice.rowGroup().getNumber(),
            slice.columns(),
            slice.blocks());
    return readFromAnyNode(
        location,
        nodeId -> {
          byte[] data = call(nodeId, request, account).payload();
          if (data.length < slice.getLength()) {
            throw new TrivetException(SqlState.DATA_CORRUPTED, "the replicas differ in length");
          }
          slice.verify(data, 0);
          return data;
        });
  }

  /** Like {@link #readSlice}, but uses this worker's own copy only if no other can supply it. */
  byte[] readSliceElsewhere(SectionLocation location, Slice slice, IoAccount account) {
    List<String> nodeIds =
        location.nodeIds().stream()
            .sorted(Comparator.comparing(transport.getNodeId()::equals))
            .toList();
    return readSlice(location.withNodeIds(nodeIds), slice, account);
  }

  private <T> T readFromAnyNode(SectionLocation location, Function<String, T> reader) {
    Map<String, String> failures = new LinkedHashMap<>();
    SqlState state = SqlState.DATA_CORRUPTED;
    for (String nodeId : sortByReachability(location.nodeIds())) {
      try {
        return reader.apply(nodeId);
      } catch (TrivetException e) {
        PeerCalls.checkNotCanceled(e);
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
    return PeerCalls.await(reply, () -> transport.call(nodeId, new Probe()));
  }

  private byte[] serveSlice(ReadSlice request, IoAccount account) {
    Section section = getSection(request.loadId, request.bucket);
    RowGroupIndex rowGroup = section.index().readRowGroups().get(request.rowGroup);
    try {
      // The reader waits for this slice, so it takes turns with this worker's own read-ahead.
      IoAccount ownQueue = new IoAccount();
      ownQueue.setPriority(account.getPriority());
      ownQueue.mergeInto(account);
      return store.readSlice(
          section, new Slice(rowGroup, request.columns, request.blocks), ownQueue);
    } catch (TrivetException e) {
      if (getSection(request.loadId, request.bucket).equals(section)) {
        throw e;
      }
      return serveSlice(request, account); // The section has moved to a new file meanwhile.
    }
  }

  private Section getSection(long loadId, int bucket) {
    // Peers ask every recorded replica, and the ids of loads from old catalog formats can repeat.
    historyFile.checkClusterConfirmed();
    Section section = store.findSection(loadId, bucket);
    if (section == null) {
      throw new TrivetException(SqlState.UNDEFINED_FILE, "the node does not store the section");
    }
    return section;
  }
}
