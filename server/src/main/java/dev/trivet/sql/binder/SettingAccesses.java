package dev.trivet.sql.binder;

import dev.trivet.expression.ExpressionProperties;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Records which bound expressions contain each {@link SettingAccess} of one binding. */
final class SettingAccesses {
  /** A result of {@code binder} that contains {@code accesses}. */
  record Term(Expression value, ExpressionBinder binder, List<SettingAccess> accesses) {}

  private final List<SettingAccess> accesses = new ArrayList<>();
  private final List<Term> terms = new ArrayList<>();
  private final Map<Column, List<SettingAccess>> accessesByColumn = new HashMap<>();
  private final IdentityHashMap<PlanNode, List<SettingAccess>> accessesByUnusedCte =
      new IdentityHashMap<>();

  void addAccess(SettingAccess access) {
    accesses.add(access);
  }

  int getCount() {
    return accesses.size();
  }

  /** Returns the accesses that are evaluated, in the order of the statement's text. */
  List<SettingAccess> getEvaluatedAccesses() {
    return accesses.stream().filter(access -> !access.isInlined).toList();
  }

  List<Term> getTerms() {
    return terms;
  }

  /** Records that {@code value} contains the accesses from {@code startIndex} on. */
  void addTerm(Expression value, ExpressionBinder binder, int startIndex) {
    if (startIndex < accesses.size()) {
      terms.add(
          new Term(value, binder, List.copyOf(accesses.subList(startIndex, accesses.size()))));
    }
  }

  /** Records that the block of {@code calls} gives its {@code items} the {@code columns}. */
  void addColumns(BlockCalls calls, List<Expression> items, List<Column> columns) {
    // PostgreSQL does not merge a subquery with a volatile item.
    if (terms.isEmpty() || items.stream().anyMatch(ExpressionProperties::isVolatile)) {
      return;
    }
    for (Term term : terms) {
      for (int index = 0; index < items.size(); index++) {
        if (SettingStages.isItem(term, calls, items.get(index))) {
          accessesByColumn.put(columns.get(index), term.accesses());
        }
      }
    }
  }

  /** PostgreSQL evaluates the item of a merged subquery wherever its {@code column} is named. */
  void addReference(Column column) {
    accessesByColumn
        .getOrDefault(column, List.of())
        .forEach(access -> accesses.add(access.createReference()));
  }

  /** The columns that an outer join can make NULL are evaluated before it. */
  void removeNullExtendedColumns(PlanNode plan) {
    if (accessesByColumn.isEmpty()) {
      return;
    }
    if (plan instanceof PlanNode.Join join && join.type() != JoinType.INNER) {
      if (join.type().keepsUnmatchedRight()) {
        join.left().outputs().forEach(accessesByColumn::remove);
      }
      if (join.type() != JoinType.RIGHT) {
        join.right().outputs().forEach(accessesByColumn::remove);
      }
    }
    plan.children().forEach(this::removeNullExtendedColumns);
  }

  /** Postpones the accesses from {@code startIndex} on until the first use of {@code cte}. */
  void addCte(PlanNode cte, int startIndex) {
    List<SettingAccess> tail = accesses.subList(startIndex, accesses.size());
    accessesByUnusedCte.put(cte, List.copyOf(tail));
    tail.clear();
  }

  void addCteUse(PlanNode cte) {
    accesses.addAll(accessesByUnusedCte.getOrDefault(cte, List.of()));
    accessesByUnusedCte.remove(cte);
  }
}
