package dev.trivet.execution;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.storage.format.Checksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of opaque blocks. A chosen fraction stays in memory while memory lasts, and the rest
 * is written behind and read ahead in runs, which alternate among the node's disks and are long
 * enough for seeks not to matter. Any threads may append, and afterwards read.
 *
 * <p>Each file block's position, length and checksum stay in memory, so a read detects zeroed and
 * misdirected writes as well as changed bits.
 */
public final class BlockStore implements AutoCloseable {
  /** A pass that its reader abandons is noticed only when later ones displace it. */
  private static final int MAX_DETECTED_PASS_COUNT = 8;

  private record PendingWrite(CompletableFuture<Void> completion, int length) {}

  private sealed interface Block {}

  private record ResidentBlock(byte[] data) implements Block {}

  private record FileBlock(TemporarySpace.File file, long position, int length, int checksum)
      implements Block {
    /** Returns the block that the next append of {@code data} to {@code file} writes. */
    static FileBlock createAtEnd(TemporarySpace.File file, byte[] data) {
      return new FileBlock(
          file, file.contents().getSize(), data.length, Checksums.compute(data, 0, data.length));
    }

    CompletableFuture<byte[]> readAsync(IoAccount account) {
      return Futures.mapCancelably(
          file.contents().readAsync(position, length, account), this::verifyBytes);
    }

    private byte[] verifyBytes(byte[] data) {
      if (Checksums.compute(data, 0, length) != checksum) {
        // Not DATA_CORRUPTED: no table is affected, and a query restarts after a disk's IO_ERROR.
        throw new TrivetException(
            SqlState.IO_ERROR,
            "wrong checksum in the %d bytes at offset %d of temporary file %s"
                .formatted(
                    length, position, file.disk().getRoot().resolve(file.contents().getName())));
      }
      return data;
    }
  }

  private final TemporarySpace space;
  private final MemoryReservation memory;
  private final double residentFraction;
  private final List<Block> blocks = new ArrayList<>();
  private final TemporarySpace.@Nullable File[] files;
  private final long[] diskBytes;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();

  /** The indexes of the blocks of the next run, which are resident until it is complete. */
  private final Queue<Integer> unwrittenIndexes = new ArrayDeque<>();

  /** The indexes of the blocks that {@link #memory} holds, except those that are being evicted. */
  private final Queue<Integer> evictableIndexes = new ArrayDeque<>();

  private final List<TemporarySpace.File> evictionFiles = new ArrayList<>();
  private final List<BlockReadAhead> openedPasses = new ArrayList<>();
  private final List<BlockReadAhead> detectedPasses = new ArrayList<>();
  private SpillBuffers.@Nullable Buffer writeBuffer;
  private @Nullable IoAccount writeAccount;
  private long writeLimitBytes;
  private long unwrittenBytes;
  private long pendingBytes;
  private long totalBytes;
  private long fileBytes;
  private boolean closed;

  /** Creates a store that owns {@code memory}. */
  public BlockStore(TemporarySpace space, MemoryReservation memory, double residentFraction) {
    this.space = space;
    this.memory = memory;
    this.residentFraction = residentFraction;
    files = new TemporarySpace.File[space.getDiskCount()];
    diskBytes = new long[files.length];
  }

  /** Adds {@code block}, which must stay unchanged. Blocks while the write buffer is full. */
  public void append(byte[] block, IoAccount account) {
    addBlock(block, account);
    for (PendingWrite write; (write = pollExcessWrite()) != null; ) {
      Futures.await(write.completion, Wait.SPILL);
    }
  }

  /** Waits until the disks have served every write. */
  public void flush() {
    Futures.await(flushAsync(), Wait.SPILL);
  }

  /**
   * Writes the last run. A read need not wait for the result: it follows the write, or its error.
   */
  synchronized CompletableFuture<Void> flushAsync() {
    writeRun();
    CompletableFuture<Void> written =
        Futures.combineAll(pendingWrites.stream().map(PendingWrite::completion).toList());
    SpillBuffers.Buffer buffer = writeBuffer;
    writeBuffer = null;
    return buffer == null ? written : written.whenComplete((_, _) -> buffer.close());
  }

  /**
   * Moves at least {@code minBytes} of resident blocks to disk, or all of them, and returns whether
   * that released memory. It writes a file of its own, and keeps the blocks if a write fails, so
   * that an eviction never fails the store's reader.
   */
  public boolean tryEvictBlocks(long minBytes, IoAccount account) {
    Map<Integer, FileBlock> copies = new HashMap<>();
    try {
      Futures.await(copyBlocksToFile(minBytes, account, copies), Wait.SPILL);
    } catch (TrivetException _) {
      synchronized (this) {
        if (Thread.currentThread().isInterrupted()) {
          evictableIndexes.addAll(copies.keySet());
        } else {
          evictableIndexes.clear(); // Otherwise each refused reservation would repeat the failure.
        }
      }
      Futures.checkInterrupted();
      return false;
    }
    synchronized (this) {
      if (!closed) {
        copies.forEach(blocks::set);
        memory.resize(
            memory.getBytes() - copies.values().stream().mapToLong(FileBlock::length).sum());
      }
    }
    return !copies.isEmpty();
  }

  public synchronized int getBlockCount() {
    return blocks.size();
  }

  public synchronized long getFileBytes() {
    return fileBytes;
  }

  /**
   * Fails with IO_ERROR if the disk does not return the bytes that were appended. Reads ahead from
   * the second block on, since the merge of a top-N result seldom gets past the first.
   */
  public synchronized CompletableFuture<byte[]> readAsync(int index, IoAccount account) {
    checkOpen();
    if (index == 0 || fileBytes == 0) {
      return readBlock(index, account);
    }
    BlockReadAhead pass = detectPass(index);
    CompletableFuture<byte[]> block = pass.takeBlock(index, account);
    if (pass.isFinished()) {
      detectedPasses.remove(pass);
      pass.close();
    }
    return block;
  }

  /** Starts to read ahead of a reader of all blocks, who must call {@link #closePass}. */
  synchronized BlockReadAhead openPass(IoAccount account) {
    BlockReadAhead pass = new BlockReadAhead(this, space, 0);
    openedPasses.add(pass);
    pass.requestRuns(account);
    return pass;
  }

  synchronized CompletableFuture<byte[]> continuePass(
      BlockReadAhead pass, int index, IoAccount account) {
    checkOpen();
    return pass.takeBlock(index, account);
  }

  synchronized void closePass(BlockReadAhead pass) {
    openedPasses.remove(pass);
    pass.close();
  }

  synchronized CompletableFuture<byte[]> readBlock(int index, IoAccount account) {
    return switch (blocks.get(index)) {
      case ResidentBlock block -> CompletableFuture.completedFuture(block.data());
      case FileBlock block -> block.readAsync(account);
    };
  }

  /** Returns the length of a block, or 0 if it is resident. */
  synchronized int getDiskBytes(int index) {
    return blocks.get(index) instanceof FileBlock block ? block.length : 0;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      openedPasses.forEach(BlockReadAhead::close);
      detectedPasses.forEach(BlockReadAhead::close);
      if (writeBuffer != null) {
        writeBuffer.close();
      }
      unwrittenIndexes.clear();
      blocks.clear();
      memory.close();
      space.releaseBytes(fileBytes);
      evictionFiles.forEach(space::deleteFile);
      for (TemporarySpace.File file : files) {
        space.deleteFile(file);
      }
    }
  }

  private synchronized void addBlock(byte[] block, IoAccount account) {
    checkOpen();
    totalBytes += block.length;
    long residentBytes = memory.getBytes() + block.length;
    if (residentBytes <= totalBytes * residentFraction && memory.tryResize(residentBytes)) {
      evictableIndexes.add(blocks.size());
      blocks.add(new ResidentBlock(block));
      return;
    }
    space.reserveBytes(block.length);
    fileBytes += block.length;
    unwrittenBytes += block.length;
    unwrittenIndexes.add(blocks.size());
    blocks.add(new ResidentBlock(block));
    writeAccount = account;
    writeBuffer = writeBuffer == null ? space.buffers.openBuffer() : writeBuffer;
    writeLimitBytes = writeBuffer.reserveBytes(unwrittenBytes + pendingBytes);
    if (unwrittenBytes >= Math.min(space.buffers.getRequestBytes(), writeLimitBytes * 2 / 3)) {
      writeRun();
    }
  }

  /** Starts with the oldest blocks, which a reader may have passed. Adds each to {@code copies}. */
  private synchronized CompletableFuture<Void> copyBlocksToFile(
      long minBytes, IoAccount account, Map<Integer, FileBlock> copies) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    if (!closed && !evictableIndexes.isEmpty()) {
      TemporarySpace.File file =
          space.createFile(space.chooseDisk(diskBytes, Math.min(minBytes, memory.getBytes())));
      evictionFiles.add(file);
      while (file.contents().getSize() < minBytes && !evictableIndexes.isEmpty()) {
        byte[] data = ((ResidentBlock) blocks.get(evictableIndexes.element())).data;
        space.reserveBytes(data.length);
        fileBytes += data.length;
        copies.put(evictableIndexes.remove(), FileBlock.createAtEnd(file, data));
        writes.add(file.contents().appendAsync(data, 0, data.length, account));
      }
    }
    return Futures.combineAll(writes);
  }

  private synchronized @Nullable PendingWrite pollExcessWrite() {
    PendingWrite write =
        unwrittenBytes + pendingBytes > writeLimitBytes ? pendingWrites.poll() : null;
    pendingBytes -= write == null ? 0 : write.length;
    return write;
  }

  private void writeRun() {
    if (unwrittenIndexes.isEmpty()) {
      return;
    }
    int diskIndex = space.chooseDisk(diskBytes, unwrittenBytes);
    if (files[diskIndex] == null) {
      files[diskIndex] = space.createFile(diskIndex);
    }
    TemporarySpace.File file = requireNonNull(files[diskIndex]);
    space.submitRun(
        () -> {
          while (!unwrittenIndexes.isEmpty()) {
            writeBlock(unwrittenIndexes.remove(), file);
          }
        });
  }

  private void writeBlock(int index, TemporarySpace.File file) {
    byte[] data = ((ResidentBlock) blocks.get(index)).data;
    blocks.set(index, FileBlock.createAtEnd(file, data));
    CompletableFuture<Void> write =
        file.contents().appendAsync(data, 0, data.length, requireNonNull(writeAccount));
    pendingWrites.add(new PendingWrite(write, data.length));
    unwrittenBytes -= data.length;
    pendingBytes += data.length;
  }

  /** Returns the pass that block {@code index} continues or begins, and marks it as the newest. */
  private BlockReadAhead detectPass(int index) {
    BlockReadAhead pass =
        detectedPasses.stream()
            .filter(candidate -> candidate.expectsBlock(index))
            .findFirst()
            .orElseGet(() -> BlockReadAhead.beginNear(this, space, index));
    detectedPasses.remove(pass);
    detectedPasses.add(pass);
    if (detectedPasses.size() > MAX_DETECTED_PASS_COUNT) {
      detectedPasses.removeFirst().close();
    }
    return pass;
  }

  private void checkOpen() {
    if (closed) {
      throw new TrivetException(SqlState.QUERY_CANCELED, "the temporary data was released");
    }
  }
}
