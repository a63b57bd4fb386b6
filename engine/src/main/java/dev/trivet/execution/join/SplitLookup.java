package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.encoding.BitRowCodec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The two halves of a {@link LookupProber}, for a table and probe rows that lie on different tasks.
 * The words of a {@link WordFinder} pass between them.
 */
public final class SplitLookup {
  private final LookupProber prober;
  private long[][] buildWords = {};

  /** Creates the half that emits the rows of one lane. */
  public SplitLookup(JoinSpec spec, @Nullable ChainLink link, BatchSink downstream) {
    prober = new LookupProber(spec, _ -> buildWords, link, downstream);
  }

  /** Returns whether one build row decides the output of each probe row, if the keys are unique. */
  public static boolean allowsLookup(JoinSpec spec) {
    return spec.allowsLookup;
  }

  public static boolean ignoresDuplicates(JoinSpec spec) {
    return spec.ignoresDuplicates;
  }

  /** Returns the indexes of the build columns that the words hold. */
  public static int[] getPayloadIndexes(JoinSpec spec) {
    return spec.payloadIndexes;
  }

  /** Returns whether one resident row of {@code side} decides the output of each probe row. */
  public static boolean supportsBuildSide(BuildSide side) {
    JoinSpec spec = side.getSpec();
    return spec.allowsLookup
        && !side.hasSpilled()
        && (spec.ignoresDuplicates || side.hasUniqueKeys());
  }

  /** Returns the half that reads the table. It needs only the key columns of its probe rows. */
  public static Function<Batch, long[][]> openFinder(BuildSide side) {
    return WordFinder.create(side.getTable())::findWords;
  }

  /** Returns the codec of the words. Its lowest stored bit is set if the row has a match. */
  public static BitRowCodec createCodec(JoinSpec spec) {
    return new BitRowCodec(spec.buildLayout, spec.getMatchBit());
  }

  /** Emits the join's output for {@code probe}, given the {@code words} of each row. */
  public void emitRows(Batch probe, long[][] words) {
    buildWords = words;
    prober.probe(probe);
  }
}
