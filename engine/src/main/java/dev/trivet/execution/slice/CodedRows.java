package dev.trivet.execution.slice;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A task's rows of one round, packed, and the set of their codes. A row has its code in the low
 * bits of its first word.
 */
final class CodedRows {
  /** Keeps the bit offset of any field of a round within an int. */
  static final int MAX_ROW_COUNT = 1 << 24;

  /** Less than this is not reserved, like any operator's batch. */
  private static final long RESERVATION_STEP_BYTES = 256 << 10;

  final CodeSet codeSet;

  private final CodeSpace space;
  private final OperatorContext context;
  private final MemoryReservation memory;
  private final int bitsPerCode;
  private final RowPacker packer;
  private final RowUnpacker unpacker;
  private final WordBuffer rows;
  private final int[] positions = new int[WordBuffer.CHUNK_ROW_COUNT];
  private long[] codes = new long[0];

  /** Creates a buffer that also reserves {@code bitsPerCode} for each code that it may have. */
  CodedRows(CodeSpace space, List<Field> fields, int bitsPerCode, OperatorContext context) {
    this.space = space;
    this.context = context;
    this.bitsPerCode = bitsPerCode;
    memory = context.createReservation();
    RowLayout layout = new RowLayout(fields, space.getCodeBitCount());
    packer = new RowPacker(layout);
    unpacker = new RowUnpacker(layout);
    rows = new WordBuffer(layout.getWordCount());
    codeSet = new CodeSet(space);
  }

  int getWordCount() {
    return rows.getWordCount();
  }

  /** Adds {@code columns} with the codes of {@code keys}. Returns false if the round must end. */
  boolean addRows(Batch keys, Batch columns) {
    int rowCount = keys.rowCount();
    codes = codes.length < rowCount ? new long[2 * rowCount] : codes;
    space.encodeKeys(keys, codes);
    codeSet.addCodes(codes, rowCount);
    Batch packed = packer.pack(columns);
    addCodes(codes, WordBuffer.getWords(packed, 0), rowCount);
    rows.appendRows(packed);
    long bytes = rows.getRetainedBytes() + getCodeBytes();
    return rows.getRowCount() < MAX_ROW_COUNT
        && (bytes < memory.getBytes() + RESERVATION_STEP_BYTES
            || memory.tryResize(bytes + RESERVATION_STEP_BYTES));
  }

  /** Removes the rows, and passes them on with their positions. All codes must have been sorted. */
  void drainRows(BiConsumer<Batch, int[]> consumer) {
    long codeBytes = getCodeBytes();
    // Each bucket has passed through the whole slice. In code order, all pass through it together.
    rows.sortChunks((1L << space.getCodeBitCount()) - 1);
    rows.drainRows(
        packed -> {
          context.checkpoint();
          codeSet.findPositions(WordBuffer.getWords(packed, 0), packed.rowCount(), positions);
          consumer.accept(packed, positions);
          // The next operator of the pipeline holds its rows in the memory that this one frees.
          long bytes = rows.getRetainedBytes() + codeBytes;
          if (bytes + 4 * RESERVATION_STEP_BYTES < memory.getBytes()) {
            memory.resize(bytes);
          }
        });
    memory.close();
  }

  Batch unpackRows(Batch packed) {
    return unpacker.unpack(packed);
  }

  private long getCodeBytes() {
    return Math.min(rows.getRowCount(), space.getInvalidCode()) * bitsPerCode / Byte.SIZE;
  }

  private static void addCodes(long[] codes, long[] words, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      words[row] |= codes[row];
    }
  }
}
