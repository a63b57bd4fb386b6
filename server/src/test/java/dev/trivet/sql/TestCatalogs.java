package dev.trivet.sql;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.BoundQuery;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinition;
import dev.trivet.sql.binder.TableDefinitions;
import dev.trivet.sql.parser.ParsedStatement;
import dev.trivet.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;

/** Binds queries against tables that exist only as definitions. */
public final class TestCatalogs {
  private TestCatalogs() {}

  /** Returns the empty tables that a script of CREATE TABLE statements defines. */
  public static List<Table> createTables(String script) {
    List<Table> tables = new ArrayList<>();
    for (ParsedStatement parsed : SqlParser.parse(script)) {
      TableDefinition table =
          TableDefinitions.define(
              (Statement.CreateTable) parsed.statement(),
              name ->
                  tables.stream()
                      .filter(earlier -> earlier.name().equals(name.name()))
                      .findAny()
                      .orElseThrow());
      tables.add(Table.createEmpty(tables.size() + 1L, table.name(), table.layout()));
    }
    return tables;
  }

  public static BoundQuery bindQuery(CatalogSnapshot snapshot, String sql) {
    return new Binder(snapshot, TestSession.INSTANCE, Parameters.ofValues(List.of()))
        .bindQuery(SqlParser.parseQuery(sql));
  }
}
