package dev.trivet.optimizer.rewrite;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.sql.planner.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proves that rows of a logical plan differ in some columns. It uses no estimate. */
final class UniqueKeys {
  /** A chain of joins could otherwise collect the keys of all its tables. */
  private static final int MAX_KEY_COUNT = 32;

  /**
   * No two rows are equal in all {@code columns}, unless they have a NULL in one of {@code
   * exemptColumns}. Without columns, there is at most one row.
   */
  private record Key(Set<Column> columns, Set<Column> exemptColumns) {
    Key removeColumns(Set<Column> removed) {
      return new Key(subtractColumns(columns, removed), subtractColumns(exemptColumns, removed));
    }

    Optional<Key> mapColumns(Map<Column, Column> outputsByInput) {
      Function<Set<Column>, Set<Column>> mapper =
          inputs -> inputs.stream().map(outputsByInput::get).collect(Collectors.toSet());
      return outputsByInput.keySet().containsAll(columns)
          ? Optional.of(new Key(mapper.apply(columns), mapper.apply(exemptColumns)))
          : Optional.empty();
    }
  }

  private final @Nullable CatalogSnapshot snapshot;
  private final IdentityHashMap<PlanNode, List<Key>> keysByNode = new IdentityHashMap<>();

  /** Without a {@code snapshot}, the proofs hold for any rows of the tables. */
  UniqueKeys(@Nullable CatalogSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns whether each row of {@code node} is its own group of {@code columns}. */
  boolean areDistinct(PlanNode node, List<Column> columns) {
    return findKeys(node).stream()
        .anyMatch(key -> key.exemptColumns.isEmpty() && columns.containsAll(key.columns));
  }

  /**
   * Returns whether a row of {@code other} meets {@code condition} with at most one of {@code
   * node}.
   */
  boolean hasAtMostOneMatch(PlanNode node, PlanNode other, Expression condition) {
    return selectKeys(findKeys(node), condition, Set.copyOf(other.outputs())).stream()
        .anyMatch(key -> key.columns.isEmpty());
  }

  private List<Key> findKeys(PlanNode node) {
    List<Key> keys = keysByNode.get(node);
    if (keys == null) {
      Set<Column> outputs = Set.copyOf(node.outputs());
      keys =
          deriveKeys(node).stream()
              .filter(key -> outputs.containsAll(key.columns))
              .distinct()
              .limit(MAX_KEY_COUNT)
              .toList();
      keysByNode.put(node, keys);
    }
    return keys;
  }

  private List<Key> deriveKeys(PlanNode node) {
    TimeSlice.checkpoint();
    if (PlanProperties.hasAtMostOneRow(node)) {
      return List.of(new Key(Set.of(), Set.of()));
    }
    return switch (node) {
      case Scan scan -> selectKeys(findTableKeys(scan), scan.filter(), Set.of());
      case Filter filter -> selectKeys(findKeys(filter.input()), filter.predicate(), Set.of());
      case Aggregate aggregate when !aggregate.partial() ->
          List.of(new Key(Set.copyOf(aggregate.keys()), Set.of()));
      case Sort _, Window _ -> findKeys(node.children().getFirst());
      case Shared shared -> projectKeys(shared.toProjection());
      case Project project -> projectKeys(project);
      case Join join -> findJoinKeys(join);
      default -> List.of();
    };
  }

  private List<Key> findTableKeys(Scan scan) {
    if (snapshot == null) {
      return List.of();
    }
    Table table = snapshot.getTable(scan.tableId());
    List<Key> keys = new ArrayList<>();
    for (Constraint key : table.listGuaranteedKeys()) {
      List<Integer> indexes = table.findColumnIndexes(key);
      List<ScanColumn> columns =
          scan.columns().stream()
              .filter(column -> indexes.contains(column.storageIndex()))
              .toList();
      if (columns.stream().map(ScanColumn::storageIndex).toList().containsAll(indexes)) {
        keys.add(
            new Key(
                columns.stream().map(ScanColumn::column).collect(Collectors.toSet()),
                columns.stream()
                    .filter(column -> column.domain().nullable() && !key.nullsNotDistinct())
                    .map(ScanColumn::column)
                    .collect(Collectors.toSet())));
      }
    }
    return keys;
  }

  private List<Key> projectKeys(Project project) {
    Map<Column, Column> outputsByInput = new HashMap<>();
    for (int index = 0; index < project.outputs().size(); index++) {
      if (project.expressions().get(index) instanceof Column input) {
        outputsByInput.putIfAbsent(input, project.outputs().get(index));
      }
    }
    return findKeys(project.input()).stream()
        .flatMap(key -> key.mapColumns(outputsByInput).stream())
        .toList();
  }

  /** An input keeps its keys if the join neither repeats its rows nor adds NULL-extended ones. */
  private List<Key> findJoinKeys(Join join) {
    JoinType type = join.type();
    List<Key> keys = new ArrayList<>();
    if (type.testsExistence()
        || type == JoinType.SINGLE
        || ((type == JoinType.INNER || type == JoinType.LEFT)
            && hasAtMostOneMatch(join.right(), join.left(), join.residual()))) {
      keys.addAll(findKeys(join.left()));
    }
    if (type == JoinType.INNER && hasAtMostOneMatch(join.left(), join.right(), join.residual())) {
      keys.addAll(findKeys(join.right()));
    }
    return keys;
  }

  /**
   * Returns the keys of the rows that meet {@code condition} for one value of {@code fixedColumns}.
   * A column that it equates with such a value no longer distinguishes rows.
   */
  private static List<Key> selectKeys(
      List<Key> keys, Expression condition, Set<Column> fixedColumns) {
    Set<Column> equalColumns = new HashSet<>();
    Set<Column> nullSafeColumns = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      Predicates.Equality equality = Predicates.findEquality(conjunct);
      if (equality != null) {
        List<Expression> operands = List.of(equality.left(), equality.right());
        for (List<Expression> pair : List.of(operands, operands.reversed())) {
          if (pair.getFirst() instanceof Column column
              && Predicates.readsOnly(pair.getLast(), fixedColumns)) {
            (equality.nullSafe() ? nullSafeColumns : equalColumns).add(column);
          }
        }
      }
    }
    return keys.stream()
        .map(
            key ->
                key.removeColumns(equalColumns)
                    .removeColumns(subtractColumns(nullSafeColumns, key.exemptColumns)))
        .toList();
  }

  private static Set<Column> subtractColumns(Set<Column> columns, Set<Column> removed) {
    return columns.stream().filter(column -> !removed.contains(column)).collect(Collectors.toSet());
  }
}
