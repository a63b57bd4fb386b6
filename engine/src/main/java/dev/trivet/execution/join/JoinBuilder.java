package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowPacker;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.OperatorContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Packs one lane's part of a join's right input, and builds the table with the other lanes. */
public final class JoinBuilder implements BatchSink {
  private final JoinSpec spec;
  private final Consumer<Batch> packedRows;
  private final Runnable onFinish;
  private final KeyCoder coder;
  private final RowPacker packer;
  private final MatchableRows matchableRows;

  private JoinBuilder(JoinSpec spec, Consumer<Batch> packedRows, Runnable onFinish) {
    this.spec = spec;
    this.packedRows = packedRows;
    this.onFinish = onFinish;
    coder = new KeyCoder(spec, spec.buildKeyIndexes);
    packer = new RowPacker(spec.buildLayout);
    matchableRows = new MatchableRows(spec.buildLayout.getPackedTypes().size());
  }

  /**
   * Returns a sink for each lane. Their {@code finish} calls return together, after one of them has
   * passed the result, with one user, to {@code consumer}.
   */
  public static List<BatchSink> create(
      JoinSpec spec, OperatorContext context, int laneCount, Consumer<BuildSide> consumer) {
    LaneTeam team = new LaneTeam(laneCount);
    HybridBuild build = new HybridBuild(spec, context, team, 0);
    return IntStream.range(0, laneCount)
        .<BatchSink>mapToObj(
            lane ->
                new JoinBuilder(
                    spec,
                    packed -> build.addRows(lane, packed),
                    () -> team.joinTeam(lane, () -> consumer.accept(build.buildSide()))))
        .toList();
  }

  @Override
  public void accept(Batch batch) {
    long[] codes = coder.encode(batch);
    Batch packed = packer.pack(batch.selectColumns(spec.payloadIndexes));
    long[] firstWords = ((LongVector) packed.getColumn(0)).values();
    boolean hasUnmatchableRows =
        addCodes(codes, batch.rowCount(), spec.unmatchableCode, firstWords);
    packedRows.accept(
        hasUnmatchableRows && !spec.join.type().keepsUnmatchedRight()
            ? matchableRows.selectRows(packed, codes)
            : packed);
  }

  /** Returns whether any code is negative, and was therefore stored as {@code unmatchableCode}. */
  private static boolean addCodes(
      long[] codes, int count, long unmatchableCode, long[] firstWords) {
    long signs = 0;
    for (int row = 0; row < count; row++) {
      long sign = codes[row] >> (Long.SIZE - 1);
      firstWords[row] |= (codes[row] & ~sign) | (unmatchableCode & sign);
      signs |= sign;
    }
    return signs != 0;
  }

  @Override
  public void finish() {
    onFinish.run();
  }
}
