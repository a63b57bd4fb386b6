package dev.trivet.coordinator.query;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;
import dev.trivet.io.message.Reply;
import dev.trivet.node.QueryMessages.EndQuery;
import dev.trivet.node.QueryMessages.MirrorResultChunk;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.storage.format.Checksums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a spool's file blocks on the workers' disks. The concatenated blocks are divided into
 * chunks, and each goes to the next idle worker, so that a slow one gets few. An error discards the
 * mirror, and does not fail the query. One thread at a time appends, and reads follow {@link
 * #finishWrites}.
 */
final class ResultMirror implements AutoCloseable {
  /** For all mirrors of a coordinator, because a worker's pool does not account for the chunks. */
  static final int MAX_PENDING_CHUNK_COUNT = 16;

  private static final Logger LOG = LoggerFactory.getLogger(ResultMirror.class);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** The checksum also detects a worker that restarted, and so counts its chunks from 0 again. */
  private record StoredChunk(String workerId, int workerChunkIndex, int checksum) {}

  private final QueryRunner runner;
  private final IoAccount account = new IoAccount();
  private final BlockingQueue<String> idleWorkerIds = new LinkedBlockingQueue<>();
  private final Map<String, Integer> chunkCounts = new HashMap<>();
  private final Map<String, CompletableFuture<?>> lastWrites = new HashMap<>();
  private final List<Long> blockOffsets = new ArrayList<>(List.of(0L));
  private final List<StoredChunk> storedChunks = new ArrayList<>();

  /** The workers treat the mirror as a query with this identifier. */
  private long mirrorId;

  /** The incomplete chunk while blocks are appended, and then the chunk that was read last. */
  private byte[] chunk = new byte[0];

  private int chunkLength;
  private int cachedChunkIndex = -1;
  private volatile boolean isClosed;

  ResultMirror(QueryRunner runner) {
    this.runner = runner;
    // A fixed share starves no query, and no query delays a write beyond WRITE_TIMEOUT.
    account.setPriority(Priority.LOAD);
  }

  void appendBlock(byte[] block) {
    if (isClosed) {
      return;
    }
    blockOffsets.add(blockOffsets.getLast() + block.length);
    for (int offset = 0; offset < block.length && !isClosed; ) {
      if (chunk.length == 0) {
        chunk = HeapAccount.growBytes(chunk, CHUNK_BYTES);
      }
      int length = Math.min(block.length - offset, CHUNK_BYTES - chunkLength);
      System.arraycopy(block, offset, chunk, chunkLength, length);
      offset += length;
      chunkLength += length;
      if (chunkLength == CHUNK_BYTES) {
        closeOnError(this::sendChunk);
      }
    }
  }

  /** Waits until the workers have written every chunk. */
  void finishWrites() {
    closeOnError(
        () -> {
          if (chunkLength > 0) {
            sendChunk();
          }
          lastWrites.values().forEach(Futures::await);
        });
    chunk = new byte[0];
  }

  boolean isReadable() {
    return !isClosed;
  }

  /** Returns the block that was appended at position {@code index}. */
  synchronized byte[] readBlock(int index) {
    long blockOffset = blockOffsets.get(index);
    byte[] block = new byte[(int) (blockOffsets.get(index + 1) - blockOffset)];
    for (int offset = 0; offset < block.length; ) {
      fetchChunk((int) ((blockOffset + offset) / CHUNK_BYTES));
      int chunkOffset = (int) ((blockOffset + offset) % CHUNK_BYTES);
      int length = Math.min(block.length - offset, CHUNK_BYTES - chunkOffset);
      System.arraycopy(chunk, chunkOffset, block, offset, length);
      offset += length;
    }
    return block;
  }

  /** Has the workers delete their chunks, without waiting for them. */
  @Override
  public void close() {
    isClosed = true;
    chunkLength = 0;
    if (runner.runningQueryIds.remove(mirrorId)) {
      runner.transport.callAll(lastWrites.keySet(), new EndQuery(mirrorId));
      lastWrites.clear();
    }
  }

  private void closeOnError(Runnable write) {
    try {
      write.run();
    } catch (TrivetException e) {
      close();
      Futures.checkInterrupted();
      LOG.info("a result spool has no mirror: {}", e.getMessage());
    }
  }

  private void sendChunk() {
    if (storedChunks.isEmpty()) {
      openMirror();
    }
    String workerId = takeIdleWorker();
    // Throws the error of the worker's previous write.
    Futures.await(lastWrites.getOrDefault(workerId, CompletableFuture.completedFuture(null)));
    int workerChunkIndex = chunkCounts.merge(workerId, 1, Integer::sum) - 1;
    storedChunks.add(
        new StoredChunk(workerId, workerChunkIndex, Checksums.compute(chunk, 0, chunkLength)));
    Futures.acquirePermits(runner.mirrorChunkPermits, 1);
    byte[] payload = Arrays.copyOf(chunk, chunkLength);
    lastWrites.put(workerId, Futures.supplyAsync(() -> writeChunk(workerId, payload)));
    chunkLength = 0;
  }

  private void openMirror() {
    List<WorkerStatus> workers = new ArrayList<>(runner.membership.getUpWorkers());
    workers.removeIf(worker -> runner.stalls.isStalled(worker.getNodeId()));
    Collections.shuffle(workers);
    QueryRunner.checkAnyWorker(workers).forEach(worker -> idleWorkerIds.add(worker.getNodeId()));
    mirrorId = runner.createId();
    runner.runningQueryIds.add(mirrorId);
  }

  /** Calls are not ordered, so a worker has at most one pending write. */
  private String takeIdleWorker() {
    try {
      return idleWorkerIds.take();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private Reply<Void> writeChunk(String workerId, byte[] payload) {
    try {
      return Futures.await(
          runner.transport.call(workerId, new MirrorResultChunk(mirrorId), payload, account),
          WRITE_TIMEOUT);
    } finally {
      runner.mirrorChunkPermits.release();
      idleWorkerIds.add(workerId);
    }
  }

  private void fetchChunk(int index) {
    if (index == cachedChunkIndex) {
      return;
    }
    StoredChunk stored = storedChunks.get(index);
    ReadBlock request = new ReadBlock(mirrorId, mirrorId, 0, stored.workerChunkIndex);
    byte[] payload =
        Futures.await(
                runner.transport.call(stored.workerId, request, Reply.NO_PAYLOAD, account),
                READ_TIMEOUT)
            .payload();
    if (Checksums.compute(payload, 0, payload.length) != stored.checksum) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "wrong checksum in chunk %d from %s".formatted(index, stored.workerId));
    }
    chunk = payload;
    cachedChunkIndex = index;
  }
}
