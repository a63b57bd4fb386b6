package dev.trivet.coordinator.query;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.ParityBlockStore;
import dev.trivet.execution.sort.LimitSink;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.node.UserLimits;
import dev.trivet.plan.Column;
import dev.trivet.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the last fragment's rows, in result order: in memory if small, else on disk and in a
 * mirror.
 */
final class ResultSpool implements AutoCloseable {
  private static final long RESIDENT_BYTES = 4 << 20;

  private final QueryPlan plan;
  private final List<Column> fragmentColumns;
  private final int[] resultIndexes;
  private final ParityBlockStore store;
  private final @Nullable ResultMirror mirror;
  private final IoAccount fetchAccount;
  private final long maxBytes;
  private final LongAdder rowCount = new LongAdder();
  private final LongAccumulator readerBytes = new LongAccumulator(Math::max, 0);

  private long appendedBytes;

  /** Whether the blocks have all of the fragment's columns, and not just the client's. */
  private boolean hasCopiedBlocks;

  /** The blocks before the first file block, which are not mirrored. */
  private int residentPrefixCount;

  ResultSpool(QueryPlan plan, QueryRunner runner, QueryRequest request, IoAccount fetchAccount) {
    this.fetchAccount = fetchAccount;
    this.plan = plan;
    maxBytes =
        request.target() == null
            ? request.options().limits().maxResultBytes()
            : UserLimits.UNLIMITED;
    fragmentColumns = plan.fragments().getLast().root().outputs();
    resultIndexes = Column.findIndexes(plan.resultColumns(), fragmentColumns);
    store =
        new ParityBlockStore(
            runner.space, runner.memoryPool.createGrant(RESIDENT_BYTES), new IoAccount());
    // An unreadable spool cannot leave a part of a load or an export.
    mirror = request.target() == null ? new ResultMirror(runner) : null;
  }

  /** Returns the sink for all rows, which applies the result's offset and limit. */
  BatchSink openSink() {
    return new LimitSink(plan.offset(), plan.limit(), openEncoder(this::appendBlock));
  }

  /** Encodes a part of the result on any thread, and returns the step that appends it. */
  BooleanSupplier prepareRows(List<Batch> batches) {
    List<byte[]> blocks = new ArrayList<>();
    BatchSink encoder = openEncoder(blocks::add);
    batches.forEach(encoder::accept);
    encoder.finish();
    return () -> {
      blocks.forEach(this::appendBlock);
      return true;
    };
  }

  /** Returns the consumer of the workers' blocks, which hold {@code totalRowCount} rows. */
  Consumer<byte[]> openBlockSink(long totalRowCount) {
    hasCopiedBlocks = true;
    rowCount.add(totalRowCount);
    return block -> {
      readerBytes.accumulate(BlockEncoder.getMaxReaderBytes(block));
      appendBlock(block);
    };
  }

  /** Waits for all writes, so that a disk's error ends the query before the client has any row. */
  void flushBlocks() {
    store.finishWrites();
    if (mirror != null) {
      mirror.finishWrites();
    }
  }

  /** Returns the account for reading the rows from the workers. */
  IoAccount getFetchAccount() {
    return fetchAccount;
  }

  long getRowCount() {
    return rowCount.sum();
  }

  long getReaderBytes() {
    return readerBytes.get();
  }

  BatchReader openReader() {
    if (!hasCopiedBlocks) {
      return openDecoder(plan.resultColumns());
    }
    BatchReader decoder = openDecoder(fragmentColumns);
    return () -> {
      Batch batch = decoder.read();
      return batch == null ? null : batch.selectColumns(resultIndexes);
    };
  }

  @Override
  public void close() {
    if (mirror != null) {
      mirror.close();
    }
    store.close();
  }

  private void appendBlock(byte[] block) {
    appendedBytes += block.length;
    if (appendedBytes > maxBytes) {
      throw new TrivetException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the result exceeds trivet.max_result_bytes = %d: add a LIMIT, or store it with CREATE TABLE AS"
              .formatted(maxBytes));
    }
    store.appendBlock(block);
    if (!store.hasFileBlocks()) {
      residentPrefixCount++;
    } else if (mirror != null) {
      mirror.appendBlock(block);
    }
  }

  private CompletableFuture<byte[]> readBlockAsync(int index) {
    return store
        .readBlockAsync(index)
        .exceptionallyCompose(
            cause ->
                Futures.supplyAsync(() -> readMirroredBlock(index, TrivetException.from(cause))));
  }

  private byte[] readMirroredBlock(int index, TrivetException storeError) {
    if (mirror == null || !mirror.isReadable() || index < residentPrefixCount) {
      throw storeError;
    }
    try {
      return mirror.readBlock(index - residentPrefixCount);
    } catch (TrivetException e) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "%s; the result's mirror is unreadable too: %s"
              .formatted(storeError.getMessage(), e.getMessage()),
          e);
    }
  }

  private BatchReader openDecoder(List<Column> columns) {
    return new BlockDecoder(
        Column.getTypes(columns), store.getBlockCount(), 1, this::readBlockAsync);
  }

  private BatchSink openEncoder(Consumer<byte[]> consumer) {
    BlockEncoder encoder = new BlockEncoder(Column.getTypes(plan.resultColumns()), 0, consumer);
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        encoder.accept(batch.selectColumns(resultIndexes));
      }

      @Override
      public void finish() {
        encoder.finish();
        rowCount.add(encoder.getRowCount());
        readerBytes.accumulate(encoder.getReaderBytes());
      }
    };
  }
}
