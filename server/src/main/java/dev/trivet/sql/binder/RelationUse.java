package dev.trivet.sql.binder;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import org.jspecify.annotations.Nullable;

/**
 * One reference to a relation, and the privilege that running the statement needs for it.
 *
 * @param reader the view whose text has the reference; null for the statement's own text
 * @param position that of the reference in that text
 */
record RelationUse(
    StoredRelation relation, Privilege privilege, @Nullable View reader, int position) {
  void checkPopulated() {
    if (relation instanceof Table table && !table.isPopulated()) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \"%s\" has not been populated: use REFRESH MATERIALIZED VIEW"
              .formatted(table.name()));
    }
  }

  void checkPrivilege(AccessControl access) {
    if (reader == null) {
      access.checkPrivilege(relation, privilege);
    } else {
      access.checkViewRead(reader, relation);
    }
  }
}
