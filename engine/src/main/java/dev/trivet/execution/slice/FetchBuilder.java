package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.columnar.encoding.FieldArrays;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.SpillFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a task's build rows to their owners, in one message each. It also keeps them whole until
 * the vote. A message has the row count, the local indexes, and each word of the payload.
 */
final class FetchBuilder implements BatchSink {
  private final FetchJoin fetch;
  private final FetchSpec spec;
  private final CodeSpace space;
  private final MemoryReservation memory;
  private final RowLayout wholeLayout;
  private final RowPacker wholePacker;
  private final RowPacker payloadPacker;
  private final WordBuffer wholeRows;

  /** The payload's words, and then the code. */
  private final WordBuffer codedRows;

  /** The last element counts the rows that can match nothing. */
  private final int[] rowCounts;

  private long[] codes = new long[0];
  private @Nullable SpillFile spilledRows;
  private boolean hasSentRows;

  FetchBuilder(FetchJoin fetch) {
    this.fetch = fetch;
    spec = fetch.spec;
    space = fetch.space;
    memory = fetch.context.createReservation();
    wholeLayout = new RowLayout(spec.buildFields, 0);
    wholePacker = new RowPacker(wholeLayout);
    payloadPacker = new RowPacker(spec.payloadLayout);
    wholeRows = new WordBuffer(wholeLayout.getWordCount());
    codedRows = new WordBuffer(spec.wordWidths.length + 1);
    rowCounts = new int[space.getTaskCount() + 1];
  }

  static int getIndexWidth(CodeSpace space, int owner) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(space.countLocalCodes(owner));
  }

  boolean hasSentRows() {
    return hasSentRows;
  }

  @Override
  public void accept(Batch batch) {
    // The coded rows are copied twice more on their way into the messages.
    long bytes = wholeRows.getRetainedBytes() + 3 * codedRows.getRetainedBytes();
    if (spilledRows == null
        && (codedRows.getRowCount() > Integer.MAX_VALUE / 2
            || (bytes > memory.getBytes() && !memory.tryResize(bytes + bytes / 8)))) {
      spilledRows = fetch.context.createSpillFile(wholeLayout.getPackedTypes());
      wholeRows.drainRows(spilledRows::accept);
      codedRows.drainRows(_ -> {});
      memory.close();
    }
    if (spilledRows != null) {
      spilledRows.accept(wholePacker.pack(batch));
      return;
    }
    wholeRows.appendRows(wholePacker.pack(batch));
    codes = codes.length < batch.rowCount() ? new long[2 * batch.rowCount()] : codes;
    space.encodeKeys(batch.selectColumns(spec.buildKeyIndexes), codes);
    for (int row = 0; row < batch.rowCount(); row++) {
      rowCounts[findOwner((int) codes[row])]++;
    }
    codedRows.appendRows(
        payloadPacker
            .pack(batch.selectColumns(spec.payloadIndexes))
            .appendColumn(new LongVector(codes, null)));
  }

  @Override
  public void finish() {
    // More rows than codes prove a duplicate key, and may exceed the size of a message.
    hasSentRows =
        spilledRows == null
            && IntStream.range(0, space.getTaskCount())
                .allMatch(owner -> rowCounts[owner] <= space.countLocalCodes(owner));
    if (!hasSentRows) {
      codedRows.drainRows(_ -> {});
      Arrays.fill(rowCounts, 0);
    }
    int[] ends = new int[rowCounts.length];
    for (int owner = 1; owner < ends.length; owner++) {
      ends[owner] = ends[owner - 1] + rowCounts[owner - 1];
    }
    long[][] sorted = new long[spec.wordWidths.length + 1][(int) codedRows.getRowCount()];
    int[] positions = new int[WordBuffer.CHUNK_ROW_COUNT];
    codedRows.drainRows(rows -> scatterRows(rows, ends, positions, sorted));
    for (int step = 1; step <= space.getTaskCount(); step++) {
      int owner = (fetch.peers.getLocalTask() + step) % space.getTaskCount();
      fetch.context.checkpoint();
      fetch.peers.sendMessage(
          owner,
          fetch.getTag(FetchJoin.Tag.BUILD_ROWS),
          encodeRows(sorted, ends[owner] - rowCounts[owner], ends[owner], owner));
    }
    memory.resize(Math.min(memory.getBytes(), wholeRows.getRetainedBytes()));
  }

  /** Passes on the whole rows, packed, and frees them. */
  void replayRows(Consumer<Batch> consumer) {
    wholeRows.drainRows(consumer);
    memory.close();
    if (spilledRows != null) {
      try (SpillFile file = spilledRows) {
        file.finish();
        try (BatchReader reader = file.openReader()) {
          for (Batch batch; (batch = reader.read()) != null; ) {
            consumer.accept(batch);
          }
        }
      }
    }
  }

  private int findOwner(int code) {
    return code == space.getInvalidCode() ? space.getTaskCount() : space.findOwner(code);
  }

  private void scatterRows(Batch rows, int[] ends, int[] positions, long[][] sorted) {
    int wordCount = spec.wordWidths.length;
    long[] rowCodes = WordBuffer.getWords(rows, wordCount);
    long[] localIndexes = sorted[wordCount];
    int invalidCode = space.getInvalidCode();
    for (int row = 0; row < rows.rowCount(); row++) {
      int code = (int) rowCodes[row];
      positions[row] = ends[findOwner(code)]++;
      localIndexes[positions[row]] = code == invalidCode ? 0 : space.findLocalIndex(code);
    }
    for (int word = 0; word < wordCount; word++) {
      long[] input = WordBuffer.getWords(rows, word);
      long[] output = sorted[word];
      long matchFlag = word == 0 ? 1 : 0;
      for (int row = 0; row < rows.rowCount(); row++) {
        output[positions[row]] = input[row] | matchFlag;
      }
    }
  }

  private byte[] encodeRows(long[][] sorted, int start, int end, int owner) {
    int indexWidth = getIndexWidth(space, owner);
    int length = Integer.BYTES + FieldArrays.countBytes(end - start, indexWidth);
    for (int width : spec.wordWidths) {
      length += FieldArrays.countBytes(end - start, width);
    }
    byte[] message =
        ByteBuffer.allocate(length + ByteInput.PADDING_BYTES).putInt(end - start).array();
    int offset =
        FieldArrays.writeFields(
            sorted[sorted.length - 1], start, end, indexWidth, message, Integer.BYTES);
    for (int word = 0; word < spec.wordWidths.length; word++) {
      offset =
          FieldArrays.writeFields(sorted[word], start, end, spec.wordWidths[word], message, offset);
    }
    return message;
  }
}
