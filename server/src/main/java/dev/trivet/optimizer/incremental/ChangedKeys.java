package dev.trivet.optimizer.incremental;

import dev.trivet.catalog.AppendLog.ColumnRange;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A proof that appends have changed only those rows of a plan node whose key is at least {@code
 * minimum}. Ascending identifiers and dates give such proofs through joins and groups on that key,
 * also where the plan is not linear.
 *
 * @param keyColumns the columns that hold the key in every row of the node
 * @param scanColumns the scan columns to which a filter on the key can move
 * @param previousMaximum an upper bound of the key in the node's old rows
 */
record ChangedKeys(
    Set<Column> keyColumns, Set<Column> scanColumns, long minimum, long previousMaximum) {

  /** Returns whether all old rows remain, and the new ones are those from {@code minimum} on. */
  boolean areAllNew() {
    return previousMaximum < minimum;
  }

  /** Returns the proofs for {@code node}, given the {@code appends} by table id. */
  static List<ChangedKeys> findAll(PlanNode node, Map<Long, AppendedRows> appends) {
    return switch (node) {
      case Scan scan -> findInScan(scan, appends.get(scan.tableId()));
      case Filter filter -> findAll(filter.input(), appends);
      case Project project ->
          mapKeys(
              findAll(project.input(), appends), project.outputs(), List.of(project.expressions()));
      case Expand expand ->
          mapKeys(findAll(expand.input(), appends), expand.outputs(), expand.projections());
      case Aggregate aggregate ->
          mapKeys(
              findAll(aggregate.input(), appends),
              aggregate.keys(),
              List.of(List.copyOf(aggregate.keys())));
      case Join join when !join.type().tracksRightMatches() -> findInJoin(join, appends);
      default -> List.of();
    };
  }

  static boolean hasAppends(PlanNode node, Map<Long, AppendedRows> appends) {
    TimeSlice.checkpoint();
    return Plans.findNodes(node, Scan.class).stream()
        .anyMatch(scan -> appends.containsKey(scan.tableId()));
  }

  private static List<ChangedKeys> findInScan(Scan scan, @Nullable AppendedRows rows) {
    List<ChangedKeys> found = new ArrayList<>();
    for (ScanColumn column : scan.columns()) {
      ColumnRange range = rows == null ? null : rows.findRange(column);
      if (range != null) {
        Set<Column> columns = Set.of(column.column());
        found.add(new ChangedKeys(columns, columns, range.minimum(), range.previousMaximum()));
      }
    }
    return found;
  }

  /** Keeps the proofs whose key is one of {@code outputs} in all {@code projections}. */
  private static List<ChangedKeys> mapKeys(
      List<ChangedKeys> inputs, List<Column> outputs, List<List<Expression>> projections) {
    List<ChangedKeys> found = new ArrayList<>();
    for (ChangedKeys input : inputs) {
      Set<Column> columns =
          IntStream.range(0, outputs.size())
              .filter(
                  index ->
                      projections.stream()
                          .allMatch(
                              row ->
                                  row.get(index) instanceof Column source
                                      && input.keyColumns.contains(source)))
              .mapToObj(outputs::get)
              .collect(Collectors.toSet());
      if (!columns.isEmpty()) {
        found.add(input.withKeyColumns(columns));
      }
    }
    return found;
  }

  private static List<ChangedKeys> findInJoin(Join join, Map<Long, AppendedRows> appends) {
    boolean isInner = join.type() == JoinType.INNER;
    List<ChangedKeys> lefts = findAll(join.left(), appends);
    List<ChangedKeys> rights = findAll(join.right(), appends);
    if (!hasAppends(join.left(), appends) || !hasAppends(join.right(), appends)) {
      return isInner
          ? PlanNodes.concat(lefts, rights).stream()
              .map(keys -> keys.withKeyColumns(keys.findJoinedColumns(join)))
              .toList()
          : lefts;
    }
    List<ChangedKeys> found = new ArrayList<>();
    for (ChangedKeys left : lefts) {
      Set<Column> joined = left.findJoinedColumns(join);
      rights.stream()
          .filter(right -> !Collections.disjoint(joined, right.keyColumns))
          .findFirst()
          .ifPresent(right -> found.add(left.joinKeys(right, join.type())));
    }
    return found;
  }

  private ChangedKeys joinKeys(ChangedKeys right, JoinType type) {
    return new ChangedKeys(
        type == JoinType.INNER
            ? Set.copyOf(PlanNodes.concat(keyColumns, right.keyColumns))
            : keyColumns,
        Set.copyOf(PlanNodes.concat(scanColumns, right.scanColumns)),
        Math.min(minimum, right.minimum),
        type.keepsUnmatchedLeft()
            ? previousMaximum
            : Math.min(previousMaximum, right.previousMaximum));
  }

  /** Returns the columns that equal the key in each matching pair of {@code join}. */
  private Set<Column> findJoinedColumns(Join join) {
    Set<Column> columns = new HashSet<>(keyColumns);
    Expressions.splitConjuncts(join.residual()).stream()
        .map(Predicates::findEqualColumns)
        .filter(equal -> !Collections.disjoint(equal, keyColumns))
        .forEach(columns::addAll);
    return columns;
  }

  private ChangedKeys withKeyColumns(Set<Column> columns) {
    return new ChangedKeys(columns, scanColumns, minimum, previousMaximum);
  }
}
