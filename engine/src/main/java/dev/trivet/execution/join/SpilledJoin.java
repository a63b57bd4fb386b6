package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the build and probe files of one spilled partition. */
final class SpilledJoin {
  /** A partition this small is loaded without asking, so that any grant makes progress. */
  private static final int MIN_PIECE_ROW_COUNT = 1024;

  private final JoinSpec spec;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final RowUnpacker unpacker;
  private final KeyCoder coder;

  SpilledJoin(JoinSpec spec, OperatorContext context, BatchSink downstream) {
    this.spec = spec;
    this.context = context;
    this.downstream = downstream;
    unpacker = new RowUnpacker(spec.probeLayout);
    coder = new KeyCoder(spec, spec.probeKeyIndexes);
  }

  /** Joins a partition of {@code parent}. A null file has no rows. */
  void joinPartition(
      BuildSide parent, @Nullable SpillFile buildFile, @Nullable SpillFile probeFile) {
    if ((buildFile == null && !spec.join.type().keepsUnmatchedLeft())
        || (probeFile == null && !spec.join.type().keepsUnmatchedRight())
        || !downstream.needsInput()) {
      return;
    }
    long buildRowCount = buildFile == null ? 0 : buildFile.getRowCount();
    try (MemoryReservation readBuffers = context.createReservation()) {
      readBuffers.resize(2L * SpillFile.BUFFER_BYTES);
      // A partition that kept most of its parent's rows has a hot key, which no hash can split.
      if (buildRowCount > MIN_PIECE_ROW_COUNT && buildRowCount < parent.rowCount * 3 / 4) {
        JoinBuilder builder =
            new JoinBuilder(spec, context, parent.depth + 1, build -> probeAll(build, probeFile));
        forEachBatch(buildFile, builder::acceptPacked);
        builder.finish();
      } else {
        joinPieces(buildFile, probeFile);
      }
    }
  }

  private void probeAll(BuildSide build, @Nullable SpillFile probeFile) {
    JoinOperator operator = new JoinOperator(spec, build, context, downstream);
    forEachBatch(probeFile, packed -> operator.accept(unpacker.unpack(packed)));
    operator.complete();
  }

  /** A block nested loop: reads the probe file once for each piece that fits in memory. */
  private void joinPieces(@Nullable SpillFile buildFile, @Nullable SpillFile probeFile) {
    long probeRowCount = probeFile == null ? 0 : probeFile.getRowCount();
    BitSet probeMatches = new BitSet();
    BuildRows piece = new BuildRows(spec);
    try (MemoryReservation matchMemory = context.createReservation();
        MemoryReservation memory = context.createReservation()) {
      matchMemory.resize(probeRowCount / Byte.SIZE);
      forEachBatch(
          buildFile,
          packed -> {
            piece.add(packed);
            if (piece.exceedsTableLimit() || !memory.tryResize(piece.getPeakBytes())) {
              memory.resize(piece.getPeakBytes());
              if (piece.getRowCount() >= MIN_PIECE_ROW_COUNT) {
                probePiece(piece, probeFile, probeMatches, /* isLastPiece= */ false);
                memory.close();
              }
            }
          });
      probePiece(piece, probeFile, probeMatches, /* isLastPiece= */ true);
    }
  }

  private void probePiece(
      BuildRows piece, @Nullable SpillFile probeFile, BitSet probeMatches, boolean isLastPiece) {
    TableProber prober =
        new TableProber(spec, new JoinTable(spec, piece.takeChunks()), context, downstream);
    int firstRow = 0;
    try (BatchReader reader = openReader(probeFile)) {
      for (Batch packed = reader.read(); packed != null; packed = reader.read()) {
        context.checkpoint();
        Batch batch = unpacker.unpack(packed);
        boolean[] matched = new boolean[batch.rowCount()];
        for (int row = 0; row < matched.length; row++) {
          matched[row] = probeMatches.get(firstRow + row);
        }
        prober.probePiece(batch, coder.encode(batch), matched, isLastPiece);
        for (int row = 0; row < matched.length; row++) {
          probeMatches.set(firstRow + row, matched[row]);
        }
        firstRow = Math.addExact(firstRow, matched.length);
      }
    }
    prober.finish();
  }

  private void forEachBatch(@Nullable SpillFile file, Consumer<Batch> consumer) {
    try (BatchReader reader = openReader(file)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        context.checkpoint();
        consumer.accept(batch);
      }
    }
  }

  private static BatchReader openReader(@Nullable SpillFile file) {
    return file == null ? () -> null : file.openReader();
  }
}
