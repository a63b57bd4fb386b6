package dev.trivet.pgcatalog;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.sql.binder.NameResolver;
import java.util.List;
import java.util.stream.Stream;

/** What the system tables show of one statement's snapshot and session. */
public interface CatalogSource {
  CatalogSnapshot getSnapshot();

  AccessControl getAccess();

  NameResolver getResolver();

  String getDatabaseName();

  Stream<CatalogRow> getSettingRows();

  List<DataType> getViewTypes(View view);

  String formatViewDefinition(View view);

  /** Returns the rows of a table in schema {@code system}. */
  Stream<CatalogRow> getSystemRows(String tableName);
}
