package dev.trivet.sql.binder;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.ErrorDeferral;
import dev.trivet.sql.planner.Plans;
import java.util.List;
import java.util.Map;

/**
 * A view is restricted if it omits rows or values of a relation that the current role may not read.
 * The first plan of a statement inlines it, so the optimizer may evaluate the reader's expressions
 * on omitted rows. No error of that plan reaches the client: {@link GuardedRetry} replaces it by
 * the outcome of a plan in which the view's rows pass a barrier first.
 */
record RestrictedViews(BindContext context) {
  Relation bindView(View view) {
    int firstUseIndex = context.getRelationUses().size();
    Relation rows = new RelationBinder(context).bindView(view);
    boolean isRestricted =
        context.getRelationUses().stream()
                .skip(firstUseIndex)
                .filter(use -> use.reader() != null && use.reader().id() == view.id())
                .anyMatch(use -> !isReadable(use.relation()))
            && !Plans.listNodes(rows.plan()).stream().allMatch(this::keepsAllValues);
    if (!isRestricted) {
      return rows;
    }
    context.markRestrictedRead();
    return context.getPlans().isGuarded() ? addBarrier(rows) : rows;
  }

  private boolean isReadable(StoredRelation relation) {
    AccessControl access = context.getSession().getAccess();
    return access.hasPrivilege(relation, Privilege.SELECT)
        && access.hasPrivilege(
            context.getSnapshot().getState().getSchema(relation), Privilege.USAGE);
  }

  private boolean keepsAllValues(PlanNode node) {
    return switch (node) {
      // The terms of a recursive table are separate plans, which can omit rows.
      case PlanNode.Scan scan ->
          context.getPlans().getRecursiveTables().stream()
              .noneMatch(table -> table.tableId() == scan.tableId());
      case PlanNode.Shared _, PlanNode.Union _ -> true;
      case PlanNode.Project project ->
          project.expressions().stream().allMatch(Column.class::isInstance);
      default -> false;
    };
  }

  /** Makes each column volatile, so that no expression of it can move into the view's plan. */
  private Relation addBarrier(Relation rows) {
    List<Column> columns =
        rows.columns().stream()
            .map(column -> context.getPlans().allocate(column.name(), column.type()))
            .toList();
    List<Expression> values =
        rows.columns().stream()
            .map(column -> Conditions.nullUnless(ErrorDeferral.PUSHDOWN_BARRIER, column))
            .toList();
    return new Relation(
        context.getPlans().share(Plans.extend(rows.plan(), columns, values)),
        columns,
        rows.names(),
        rows.order(),
        rows.resultOrder(),
        Map.of());
  }
}
