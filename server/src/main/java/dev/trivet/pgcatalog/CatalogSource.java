package dev.trivet.pgcatalog;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.sql.binder.NameResolver;
import java.util.List;
import java.util.stream.Stream;

/** What the system tables show of one statement's snapshot and session. */
public interface CatalogSource {
  CatalogSnapshot getSnapshot();

  String getDatabaseName();

  Stream<CatalogRow> getSettingRows();

  List<DataType> getViewTypes(View view);

  String getViewText(View view);

  NameResolver getNames();

  boolean hasAnyPrivilege(CatalogObject object);

  /** Returns whether the user has the rights of {@code roleName}. */
  boolean isMember(String roleName);

  /** Returns the rows of a table in schema {@code system}, or of {@code pg_stat_activity}. */
  Stream<CatalogRow> getSystemRows(String tableName);
}
