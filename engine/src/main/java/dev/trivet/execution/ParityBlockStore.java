package dev.trivet.execution;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link BlockStore} for blocks that cannot be computed again. A second file has the XOR of each
 * stripe of file blocks, from which a read restores one damaged block of that stripe. One thread at
 * a time appends, and reads follow {@link #finishWrites}.
 */
public final class ParityBlockStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ParityBlockStore.class);

  /** Adjacent blocks are in different stripes, because one sector can hold parts of both. */
  private static final int STRIPES_PER_GROUP = 2;

  private static final int BLOCKS_PER_GROUP = 32;

  private final BlockStore data;
  private final BlockStore parity;
  private final IoAccount account;
  private final List<byte[]> openParityBlocks = new ArrayList<>();
  private final AtomicBoolean hasLoggedError = new AtomicBoolean();

  /** For each stripe, the XOR of its blocks' lengths. */
  private final List<Integer> lengthParities = new ArrayList<>();

  /** The blocks before the first file block, which are in no stripe. */
  private int residentPrefixCount;

  private int blockCount;

  /** Creates a store that keeps blocks in {@code grant} while they fit. */
  public ParityBlockStore(TemporarySpace space, MemoryPool grant, IoAccount account) {
    this.account = account;
    data = new BlockStore(space, grant.createReservation(), 1);
    parity = new BlockStore(space, grant.createReservation(), 0);
  }

  /** See {@link BlockStore#append}. */
  public void appendBlock(byte[] block) {
    data.append(block, account);
    blockCount++;
    if (!hasFileBlocks()) {
      residentPrefixCount++;
      return;
    }
    int stripe = getStripe(blockCount - 1);
    if (stripe == lengthParities.size()) {
      if (openParityBlocks.size() == STRIPES_PER_GROUP) {
        writeParityBlocks();
      }
      lengthParities.add(0);
      openParityBlocks.add(new byte[0]);
    }
    lengthParities.set(stripe, lengthParities.get(stripe) ^ block.length);
    int openIndex = stripe % STRIPES_PER_GROUP;
    openParityBlocks.set(openIndex, xorBytes(openParityBlocks.get(openIndex), block));
  }

  /** Writes the last parity blocks, and waits until the disks have served every write. */
  public void finishWrites() {
    writeParityBlocks();
    data.flush();
    parity.flush();
  }

  public int getBlockCount() {
    return blockCount;
  }

  public boolean hasFileBlocks() {
    return data.getFileBytes() > 0;
  }

  /** Fails if block {@code index} and another of its stripe are unreadable. */
  public CompletableFuture<byte[]> readBlockAsync(int index) {
    return data.readAsync(index, account)
        .exceptionallyCompose(
            cause -> {
              TrivetException error = TrivetException.from(cause);
              // A truncated file gives DATA_CORRUPTED.
              if (error.getSqlState() != SqlState.IO_ERROR
                  && error.getSqlState() != SqlState.DATA_CORRUPTED) {
                throw error;
              }
              if (!hasLoggedError.getAndSet(true)) {
                LOG.warn("{}; restoring this file's unreadable blocks", error.getMessage());
              }
              return Futures.supplyAsync(() -> restoreBlock(index));
            });
  }

  @Override
  public void close() {
    data.close();
    parity.close();
  }

  private byte[] restoreBlock(int index) {
    int stripe = getStripe(index);
    byte[] restored = Futures.await(parity.readBlock(stripe, account)).clone();
    int length = lengthParities.get(stripe);
    int start = index - (index - residentPrefixCount) % BLOCKS_PER_GROUP;
    int end = Math.min(start + BLOCKS_PER_GROUP, blockCount);
    for (int other = start + stripe % STRIPES_PER_GROUP; other < end; other += STRIPES_PER_GROUP) {
      if (other != index) {
        byte[] block = Futures.await(data.readBlock(other, account));
        restored = xorBytes(restored, block);
        length ^= block.length;
      }
    }
    return Arrays.copyOf(restored, length);
  }

  private int getStripe(int index) {
    int offset = index - residentPrefixCount;
    return offset / BLOCKS_PER_GROUP * STRIPES_PER_GROUP + offset % STRIPES_PER_GROUP;
  }

  private void writeParityBlocks() {
    openParityBlocks.forEach(block -> parity.append(block, account));
    openParityBlocks.clear();
  }

  /** Returns the XOR of both arrays, in {@code target} unless {@code block} is longer. */
  private static byte[] xorBytes(byte[] target, byte[] block) {
    byte[] result =
        target.length < block.length ? HeapAccount.growBytes(target, block.length) : target;
    for (int offset = 0; offset < block.length; offset++) {
      result[offset] ^= block[offset];
    }
    return result;
  }
}
