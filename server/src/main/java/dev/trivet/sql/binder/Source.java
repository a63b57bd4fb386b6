package dev.trivet.sql.binder;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.List;

/** A bound FROM item. {@code order} and {@code resultOrder} are as in {@link Relation}. */
record Source(PlanNode plan, Namespace namespace, List<SortKey> order, List<SortKey> resultOrder) {
  static Source of(Relation relation) {
    return new Source(
        relation.plan(),
        Namespace.of(relation.names(), relation.columns()),
        relation.order(),
        relation.resultOrder());
  }

  Source withNamespace(Namespace newNamespace) {
    return new Source(plan, newNamespace, order, resultOrder);
  }
}
