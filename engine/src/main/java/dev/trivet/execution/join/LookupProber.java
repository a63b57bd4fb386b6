package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.plan.JoinType;
import org.jspecify.annotations.Nullable;

/**
 * Probes a table in which a row has at most one match. Unlike {@link TableProber} it lists no
 * pairs: the matching words become further columns of the probe batch, whose rows are then selected
 * once, in their order.
 */
final class LookupProber {
  private final JoinType type;

  private final WordFinder finder;
  private final @Nullable Residual residual;
  private final LookupProjector projector;
  private final @Nullable ChainLink link;
  private final BatchSink downstream;
  private final MatchSelector selector;
  private int[] selection = new int[0];
  private int[] residualSelection = new int[0];

  private record Residual(LookupProjector projector, CompiledFilter filter) {}

  LookupProber(JoinSpec spec, WordFinder finder, @Nullable ChainLink link, BatchSink downstream) {
    this.link = link;
    this.finder = finder;
    this.downstream = downstream;
    type = spec.join.type();
    selector = new MatchSelector(spec);
    projector = new LookupProjector(spec, spec.outputSources);
    residual =
        spec.hasCondition
            ? new Residual(
                new LookupProjector(spec, spec.conditionSources),
                ExpressionCompiler.compileFilter(spec.condition, spec.conditionSources.columns))
            : null;
  }

  /** Returns a prober for one lane, or null if {@code table} needs a {@link TableProber}. */
  static @Nullable LookupProber tryCreate(
      JoinSpec spec, BuildTable table, @Nullable ChainLink link, BatchSink downstream) {
    return switch (table) {
      case CellTable cells -> new LookupProber(spec, WordFinder.create(cells), link, downstream);
      case JoinTable rows -> {
        // Without a payload, a direct directory decides the join, and no row need be read.
        boolean readsRows = !rows.directory.isDirect() || !spec.payloadColumns.isEmpty();
        yield spec.allowsLookup && rows.hasUniqueCodes() && readsRows
            ? new LookupProber(spec, WordFinder.create(rows), link, downstream)
            : null;
      }
    };
  }

  void probe(Batch batch) {
    int rowCount = batch.rowCount();
    long[][] words = finder.findWords(batch);
    int matchCount = selector.countMatches(words[0], rowCount);
    if (matchCount < rowCount && type.keepsUnmatchedLeft() && type != JoinType.ANTI) {
      downstream.accept(projector.projectOuterRows(batch, words));
      return;
    }
    if (link != null && canDeferSelection(link, matchCount, rowCount)) {
      downstream.accept(projector.projectChainedRows(batch, words, link.keyIndex()));
      link.onUnmatchedRows().accept(rowCount - matchCount);
      return;
    }
    int count = type == JoinType.ANTI ? rowCount - matchCount : matchCount;
    if (count > 0 && count < rowCount) {
      selection = selector.selectRows(words[0], rowCount, type == JoinType.ANTI, selection);
    }
    if (residual != null && count > 0) {
      count = retainRows(residual, batch, words, count);
    }
    if (count > 0) {
      downstream.accept(projector.projectRows(batch, words, selection, count));
    }
  }

  private boolean canDeferSelection(ChainLink link, int matchCount, int rowCount) {
    return residual == null
        && type != JoinType.ANTI
        && matchCount < rowCount
        && matchCount >= link.minMatchFraction() * rowCount;
  }

  /** Narrows the {@code count} selected rows to those that satisfy {@code condition}. */
  private int retainRows(Residual condition, Batch batch, long[][] words, int count) {
    if (residualSelection.length < batch.rowCount()) {
      residualSelection = new int[words[0].length];
    }
    int[] rows = selection;
    int[] retained = residualSelection;
    int retainedCount =
        condition.filter.select(
            condition.projector.projectRows(batch, words, rows, count), retained);
    if (retainedCount < count) {
      if (count < batch.rowCount()) {
        translateIndexes(retained, retainedCount, rows);
      }
      selection = retained;
      residualSelection = rows;
    }
    return retainedCount;
  }

  private static void translateIndexes(int[] indexes, int count, int[] rows) {
    for (int i = 0; i < count; i++) {
      indexes[i] = rows[indexes[i]];
    }
  }
}
