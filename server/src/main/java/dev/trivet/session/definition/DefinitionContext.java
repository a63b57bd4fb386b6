package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.SessionContext;
import java.util.List;
import java.util.Optional;

/** What a {@link DefinitionHandler} sees of its statement and session. */
public interface DefinitionContext extends SessionContext {
  /** Returns the committed catalog plus the writes of the transaction's earlier statements. */
  CatalogSnapshot getSnapshot();

  /** Returns this context with another catalog, whose files an open snapshot must retain. */
  DefinitionContext withState(CatalogState state);

  /** Returns nothing if the view's text no longer binds, as after an upgrade. */
  Optional<List<DataType>> findViewTypes(View view);

  TemporarySchema getTemporarySchema();

  /** Reserves memory for changes that the statement's text does not show, until the commit. */
  void reserveStagedBytes(long bytes);

  void sendNotice(String message);

  void sendWarning(SqlState sqlState, String message);

  default NameResolver getResolver() {
    return createResolver(getSnapshot());
  }

  /**
   * Returns the stored table {@code name}, if the current role has {@code privilege} on it. No
   * privilege changes the rows of a materialized view.
   */
  default Table resolveTable(QualifiedName name, Privilege privilege) {
    Table table = getResolver().getTable(name);
    getAccess().checkPrivilege(table, privilege);
    return privilege == Privilege.SELECT || privilege == Privilege.OWN
        ? table
        : NameResolver.requireKind(table, ObjectKind.TABLE);
  }

  default User resolveRole(RoleName role) {
    return switch (role) {
      case RoleName.Named(String name) -> getResolver().getRole(name);
      case RoleName.CurrentUser _ -> getAccess().getRole();
      case RoleName.SessionUser _ -> getResolver().getRole(getUserName());
    };
  }

  /** Returns {@code role}, if the current role has {@code privilege} on it. */
  default User resolveRole(RoleName role, Privilege privilege) {
    User resolved = resolveRole(role);
    getAccess().checkPrivilege(resolved, privilege);
    return resolved;
  }
}
