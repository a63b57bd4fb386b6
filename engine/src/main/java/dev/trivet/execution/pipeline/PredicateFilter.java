package dev.trivet.execution.pipeline;

import dev.trivet.columnar.Batch;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.RangeAnalyzer;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.storage.scan.ScanFilter;
import java.util.List;

/** A part of a scan's predicate, applied to page ranges and to rows. */
final class PredicateFilter implements ScanFilter {
  private final int[] columnIndexes;
  private final RangeAnalyzer analyzer;
  private final CompiledFilter filter;
  private final boolean isPure;

  private PredicateFilter(Expression predicate, List<Column> scanColumns) {
    List<Column> columns = List.copyOf(Expressions.findColumns(predicate));
    columnIndexes = Column.findIndexes(columns, scanColumns);
    analyzer = new RangeAnalyzer(predicate, columns);
    filter = ExpressionCompiler.compileFilter(predicate, columns);
    isPure =
        !ExpressionProperties.canFail(predicate) && !ExpressionProperties.isVolatile(predicate);
  }

  /**
   * Returns one filter per conjunct, so that the scan can order them. A predicate that can fail
   * stays whole, since an earlier conjunct may guard a later one, as in {@code x <> 0 AND 1 / x >
   * 2}.
   */
  static List<ScanFilter> split(Expression predicate, List<Column> scanColumns) {
    List<Expression> parts =
        ExpressionProperties.canFail(predicate)
            ? List.of(predicate)
            : Expressions.splitConjuncts(predicate);
    return parts.stream().<ScanFilter>map(part -> new PredicateFilter(part, scanColumns)).toList();
  }

  @Override
  public int[] getColumnIndexes() {
    return columnIndexes;
  }

  @Override
  public boolean mayMatch(long[] minimums, long[] maximums) {
    return analyzer.mayMatch(minimums, maximums);
  }

  @Override
  public int select(Batch columns, int[] selection) {
    return filter.select(columns, selection);
  }

  @Override
  public boolean isPure() {
    return isPure;
  }
}
