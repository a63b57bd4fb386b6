package dev.trivet.worker;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.Wait;
import dev.trivet.io.message.Reply;
import dev.trivet.node.QueryMessages.ReadTableCopy;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.TableVersion;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's access to copies of small tables. A copy is one block with all rows and columns.
 *
 * <p>A worker whose {@link TableCopyCache} lacks a copy requests it from its parent in a tree, and
 * the root concatenates the rows that each worker scans. So no worker needs to know what another
 * has cached. Transfers are not shared between attempts, whose trees could form a cycle.
 *
 * <p>Any error makes the copy unavailable. The caller then scans the table's replicas itself, so
 * that an error is reported by the worker that met it and not by those further down the tree.
 */
final class TableCopies {
  private static final Logger LOG = LoggerFactory.getLogger(TableCopies.class);
  private static final int FAN_OUT = 4;

  private final FragmentService worker;
  private final RunFragment request;
  private final String coordinatorId;
  private final IoAccount account;
  private final long maxCopyBytes;

  /** By table identifier, the copies that are in transfer or that the cache has refused. */
  private final Map<Long, CompletableFuture<Optional<byte[]>>> transfers =
      new ConcurrentHashMap<>();

  /** Covers the copies that the cache has refused. */
  private final MemoryReservation memory;

  private boolean isClosed;

  TableCopies(
      FragmentService worker, RunFragment request, String coordinatorId, IoAccount account) {
    this.worker = worker;
    this.request = request;
    this.coordinatorId = coordinatorId;
    this.account = account;
    maxCopyBytes = Sizing.getTableCopyCacheBytes(worker.sizing.memoryBytes());
    memory = worker.memoryPool.createReservation();
  }

  /** Returns the copy of a table, or nothing if it is unavailable. */
  Optional<byte[]> findCopy(long tableId) {
    TableVersion table = request.getTable(tableId);
    boolean usesCache = request.options().usesBufferCache();
    byte[] cached = usesCache ? worker.tableCopyCache.findCopy(table) : null;
    if (cached != null) {
      return Optional.of(cached);
    }
    CompletableFuture<Optional<byte[]>> transfer = new CompletableFuture<>();
    CompletableFuture<Optional<byte[]>> running = transfers.putIfAbsent(tableId, transfer);
    if (running != null) {
      return Futures.await(running, Wait.REPLY);
    }
    try {
      byte[] copy = transferCopy(tableId);
      if (usesCache && worker.tableCopyCache.tryAddCopy(table, copy)) {
        transfers.remove(tableId);
        transfer.complete(Optional.of(copy));
      } else if (tryReserveBytes(copy.length)) {
        transfer.complete(Optional.of(copy));
      }
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      LOG.info(
          "query {} has no copy of table {}: {}",
          request.queryId(),
          table.tableName(),
          e.getMessage());
    } finally {
      transfer.complete(Optional.empty());
    }
    return transfer.join();
  }

  /** Returns the payload of the reply to {@code call}. */
  byte[] answerCall(ReadTableCopy call) {
    return call.isWholeTable()
        ? findCopy(call.tableId())
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "worker %s has no copy either".formatted(worker.transport.getNodeId())))
        : scanOwnBuckets(request.getTable(call.tableId()));
  }

  synchronized void close() {
    isClosed = true;
    transfers.clear();
    memory.close();
  }

  private synchronized boolean tryReserveBytes(long bytes) {
    return !isClosed && memory.tryResizeWorkingSet(memory.getBytes() + bytes);
  }

  private byte[] transferCopy(long tableId) {
    List<String> nodeIds = new ArrayList<>(new LinkedHashSet<>(request.layout().taskNodeIds()));
    // Each table has another root.
    Collections.shuffle(nodeIds, new SplittableRandom(tableId));
    int index = nodeIds.indexOf(worker.transport.getNodeId());
    if (index > 0) {
      return Futures.await(requestRows(nodeIds.get((index - 1) / FAN_OUT), tableId, true));
    }
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    Futures.await(
        Futures.combineAll(
            nodeIds.stream()
                .map(
                    nodeId ->
                        requestRows(nodeId, tableId, false)
                            .thenAccept(rows -> appendBlock(rows, copy)))
                .toList()),
        Wait.REPLY);
    // The workers' batches have few rows each, so decoding them would cost every later scan.
    List<DataType> types = request.getTable(tableId).types();
    return encodeRows(types, BlockDecoder.open(types, copy.toByteArray()));
  }

  private CompletableFuture<byte[]> requestRows(String nodeId, long tableId, boolean isWholeTable) {
    ReadTableCopy call =
        new ReadTableCopy(
            request.queryId(), request.attemptId(), coordinatorId, tableId, isWholeTable);
    return worker.transport.call(nodeId, call, Reply.NO_PAYLOAD, account).thenApply(Reply::payload);
  }

  private byte[] scanOwnBuckets(TableVersion table) {
    TaskLayout layout = request.layout();
    String nodeId = worker.transport.getNodeId();
    int[] buckets =
        IntStream.range(0, layout.scanTasks().length)
            .filter(bucket -> layout.taskNodeIds().get(layout.scanTasks()[bucket]).equals(nodeId))
            .toArray();
    int[] columnIndexes = IntStream.range(0, table.types().size()).toArray();
    try (BatchReader scan =
        worker.storage.openScan(
            new ScanRequest(
                table,
                buckets,
                columnIndexes,
                List.of(),
                columnIndexes,
                Batch.DEFAULT_ROW_COUNT,
                false,
                account))) {
      return encodeRows(table.types(), scan);
    }
  }

  private byte[] encodeRows(List<DataType> types, BatchReader reader) {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    BlockEncoder encoder = new BlockEncoder(types, 0, block -> appendBlock(block, rows));
    reader.transferTo(encoder);
    encoder.finish();
    return rows.toByteArray();
  }

  private void appendBlock(byte[] block, ByteArrayOutputStream copy) {
    // The planner's estimate of a table's size can be too low after deletions.
    if ((long) copy.size() + block.length > maxCopyBytes) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "its rows exceed the limit of %d bytes".formatted(maxCopyBytes));
    }
    copy.writeBytes(block);
  }
}
