package dev.trivet.pgcatalog;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.VirtualTables;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** What the system tables show of one statement's snapshot and session. */
public interface CatalogSource {
  CatalogSnapshot getSnapshot();

  AccessControl getAccess();

  NameResolver getResolver();

  String getDatabaseName();

  Stream<CatalogRow> getSettingRows();

  /** Returns the rows of {@code pg_stat_activity}. {@code oidFinder} maps the id of a user. */
  Stream<CatalogRow> getActivityRows(LongFunction<Optional<Integer>> oidFinder);

  List<DataType> getViewTypes(View view);

  String formatViewDefinition(View view);

  /** Returns the rows of {@code system.query_history} that the statement may see. */
  VirtualTables.StoredRows getHistoryRows();

  /** Returns the rows of a table in schema {@code system}. */
  Stream<CatalogRow> getSystemRows(String tableName);

  /** Returns at least those rows of {@code system.loads} that have {@code label}. */
  Stream<CatalogRow> getLoadRows(String label);
}
