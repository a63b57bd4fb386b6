package dev.trivet.optimizer.rewrite;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.expression.kernel.CompiledFilter;
import dev.trivet.expression.value.Comparison;
import dev.trivet.io.Futures;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a scan's filter on functions of a date or timestamp into ranges of the column, by which the
 * scan skips pages. A column holds few days, so the filter is evaluated on each of them. That needs
 * no function to be monotonic, and covers {@code to_char} and a year together with a month.
 */
public final class CalendarRanges {
  private static final long MICROSECONDS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  /** Of a wider domain, only this many steps around the median are evaluated. */
  private static final int MAX_STEP_COUNT = 1 << 15;

  /** With fewer rows for each step, the evaluation would cost about as much as the scan. */
  private static final int MIN_ROWS_PER_STEP = 2;

  /** More ranges cost more for each row than they save, so they are merged into one. */
  private static final int MAX_RANGE_COUNT = 16;

  /** A local day has no fixed bounds, but contains one of these steps of a UTC day. */
  private static final int ZONED_STEPS_PER_DAY = 4;

  /** Two instants of one local day are at most this many steps apart, also if the clock changes. */
  private static final int ZONED_MARGIN_STEP_COUNT = 5;

  private static final int BATCH_ROW_COUNT = 1024;

  private final ScanColumn source;
  private final Column column;
  private final Table table;

  /** The values from one multiple of this up to the next are one step. */
  private final long stepSize;

  private final int marginStepCount;

  /** Inclusive bounds, in steps. */
  private record Range(long first, long last) {
    int countSteps() {
      return Math.toIntExact(last - first + 1);
    }
  }

  private CalendarRanges(ScanColumn source, Table table) {
    this.source = source;
    this.table = table;
    column = source.column();
    boolean isZoned = column.type().equals(DataType.TIMESTAMPTZ);
    stepSize =
        column.type().equals(DataType.DATE)
            ? 1
            : MICROSECONDS_PER_DAY / (isZoned ? ZONED_STEPS_PER_DAY : 1);
    marginStepCount = isZoned ? ZONED_MARGIN_STEP_COUNT : 0;
  }

  public static PlanNode rewriteScan(PlanNode node, RuleContext context) {
    if (!(node instanceof Scan scan) || scan.filter().equals(Constant.TRUE)) {
      return node;
    }
    List<Expression> original = Expressions.splitConjuncts(scan.filter());
    List<Expression> conjuncts = original;
    for (ScanColumn source : scan.columns()) {
      DataType type = source.column().type();
      if (type.equals(DataType.DATE)
          || type.equals(DataType.TIMESTAMP)
          || type.equals(DataType.TIMESTAMPTZ)) {
        conjuncts =
            new CalendarRanges(source, context.getSnapshot().getTable(scan.tableId()))
                .rewriteConjuncts(conjuncts);
      }
    }
    return conjuncts.equals(original)
        ? scan
        : PlanNodes.replaceFilter(scan, Expressions.combineConjuncts(conjuncts));
  }

  private List<Expression> rewriteConjuncts(List<Expression> conjuncts) {
    List<Expression> daily = selectDailyConjuncts(conjuncts);
    if (daily.stream().noneMatch(CalendarRanges::hasFunction)) {
      return conjuncts;
    }
    Range domain =
        new Range(
            Math.floorDiv(source.domain().minimum(), stepSize),
            Math.floorDiv(source.domain().maximum(), stepSize));
    Range window = chooseWindow(domain);
    if ((long) MIN_ROWS_PER_STEP * window.countSteps() > table.getRowCount()) {
      return conjuncts;
    }
    BitSet matches = evaluateSteps(Expressions.combineConjuncts(daily), window);
    if (matches == null) {
      return conjuncts;
    }

    List<Range> ranges = listRanges(matches, window, domain);
    boolean isExact =
        marginStepCount == 0 && window.equals(domain) && ranges.size() <= MAX_RANGE_COUNT;
    if (ranges.size() > MAX_RANGE_COUNT) {
      ranges = List.of(new Range(ranges.getFirst().first(), ranges.getLast().last()));
    }
    if (!isExact && ranges.equals(List.of(domain))) {
      return conjuncts;
    }
    // They come first, since a replaced conjunct may have guarded a later one that can fail.
    List<Expression> result =
        new ArrayList<>(Expressions.splitConjuncts(createPredicate(ranges, domain)));
    conjuncts.stream()
        .filter(conjunct -> !(isExact && daily.contains(conjunct)))
        .forEach(result::add);
    return result;
  }

  /** Returns the conjuncts that the column's day decides, all in the same time zone. */
  private List<Expression> selectDailyConjuncts(List<Expression> conjuncts) {
    List<Expression> own =
        conjuncts.stream()
            .filter(
                conjunct ->
                    Expressions.findColumns(conjunct).equals(Set.of(column))
                        && !ExpressionProperties.isVolatile(conjunct))
            .toList();
    if (column.type().equals(DataType.DATE)) {
      return own;
    }
    List<Expression> daily = new ArrayList<>();
    Expression commonZone = null;
    for (Expression conjunct : own) {
      Expression zone = CalendarFunctions.findDayZone(conjunct, column);
      if (zone != null && (commonZone == null || zone.equals(commonZone))) {
        commonZone = zone;
        daily.add(conjunct);
      }
    }
    return daily;
  }

  private static boolean hasFunction(Expression expression) {
    return expression instanceof Cast
        || (expression instanceof Call call
            && Comparison.find(call.function()) == null
            && !Set.of("not", "is_null").contains(call.function()))
        || Expressions.getChildren(expression).stream().anyMatch(CalendarRanges::hasFunction);
  }

  /** A few placeholders such as 9999-12-31 make a domain too wide to evaluate. */
  private Range chooseWindow(Range domain) {
    if ((double) domain.last() - domain.first() < MAX_STEP_COUNT) {
      return domain;
    }
    Batch sample = table.statistics().decodeSample();
    LongVector values = (LongVector) sample.getColumn(source.storageIndex());
    long[] sorted =
        IntStream.range(0, sample.rowCount())
            .filter(row -> !values.isNull(row))
            .mapToLong(row -> values.values()[row])
            .sorted()
            .toArray();
    long median = sorted.length == 0 ? 0 : Math.floorDiv(sorted[sorted.length / 2], stepSize);
    long first =
        Math.clamp(median - MAX_STEP_COUNT / 2, domain.first(), domain.last() - MAX_STEP_COUNT + 1);
    return new Range(first, first + MAX_STEP_COUNT - 1);
  }

  /**
   * Returns the steps of {@code window} in which a value may satisfy {@code predicate}. Returns
   * null if it accepts NULL, or if it fails, which it may on a day that no row has.
   */
  private @Nullable BitSet evaluateSteps(Expression predicate, Range window) {
    int stepCount = window.countSteps();
    BitSet matches = new BitSet();
    int[] selection = new int[BATCH_ROW_COUNT];
    try {
      CompiledFilter filter = ExpressionCompiler.compileFilter(predicate, List.of(column));
      if (filter.select(new Batch(1, new LongVector(new long[1], new boolean[] {true})), selection)
          > 0) {
        return null;
      }
      for (int start = -marginStepCount;
          start < stepCount + marginStepCount;
          start += BATCH_ROW_COUNT) {
        TimeSlice.checkpoint();
        int end = Math.min(start + BATCH_ROW_COUNT, stepCount + marginStepCount);
        long[] values =
            LongStream.range(window.first() + start, window.first() + end)
                .map(step -> step * stepSize)
                .toArray();
        int matchCount =
            filter.select(new Batch(values.length, new LongVector(values, null)), selection);
        for (int index = 0; index < matchCount; index++) {
          int step = start + selection[index];
          matches.set(
              Math.max(0, step - marginStepCount), Math.min(stepCount, step + marginStepCount + 1));
        }
      }
    } catch (TrivetException _) {
      Futures.checkInterrupted();
      return null;
    }
    return matches;
  }

  /** The steps outside {@code window} count as matches. */
  private static List<Range> listRanges(BitSet matches, Range window, Range domain) {
    List<Range> ranges = new ArrayList<>();
    addRange(ranges, domain.first(), window.first() - 1);
    int start = matches.nextSetBit(0);
    while (start >= 0) {
      int end = matches.nextClearBit(start);
      addRange(ranges, window.first() + start, window.first() + end - 1);
      start = matches.nextSetBit(end);
    }
    addRange(ranges, window.last() + 1, domain.last());
    return ranges;
  }

  private static void addRange(List<Range> ranges, long first, long last) {
    if (first <= last) {
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().last() + 1 == first;
      ranges.add(new Range(isAdjacent ? ranges.removeLast().first() : first, last));
    }
  }

  private Expression createPredicate(List<Range> ranges, Range domain) {
    List<Expression> arms = new ArrayList<>();
    for (Range range : ranges) {
      List<Expression> bounds = new ArrayList<>();
      if (range.first() > domain.first()) {
        bounds.add(createComparison(">=", range.first()));
      }
      if (range.last() < domain.last()) {
        bounds.add(createComparison("<", range.last() + 1));
      }
      arms.add(
          bounds.isEmpty()
              ? Predicates.createNotNullTest(column)
              : Expressions.combineConjuncts(bounds));
    }
    return switch (arms.size()) {
      // Unlike FALSE, a comparison lets the scan skip every page.
      case 0 -> createComparison("<", domain.first());
      case 1 -> arms.getFirst();
      default -> new Or(arms);
    };
  }

  private Expression createComparison(String operator, long step) {
    return new Call(
        operator,
        List.of(column, Constant.ofLong(column.type(), step * stepSize)),
        DataType.BOOLEAN);
  }
}
