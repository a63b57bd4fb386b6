package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The rows in which {@code to_regtype} and {@code regtypeout} look up their results: one for each
 * spelling of each built-in type of PostgreSQL.
 */
final class TypeOids {
  static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition("object_key", DataType.TEXT, null),
          new ColumnDefinition("oid", DataType.INTEGER, null),
          new ColumnDefinition("sql_name", DataType.TEXT, null));

  /** By the name in {@code pg_type}, the spellings other than that and the SQL name. */
  private static final Map<String, List<String>> ALIASES =
      Map.of(
          "int4", List.of("int"),
          "float8", List.of("float"),
          "numeric", List.of("decimal", "dec"),
          "bpchar", List.of("char", "nchar", "national char", "national character"),
          "varchar",
              List.of(
                  "char varying",
                  "nchar varying",
                  "national char varying",
                  "national character varying"));

  private TypeOids() {}

  static boolean isReadBy(String functionName) {
    return functionName.equals("to_regtype") || functionName.equals("regtypeout");
  }

  static Stream<CatalogRow> streamRows() {
    return CatalogDefinitions.listPostgresObjects("types").stream()
        .flatMap(definition -> createRows(definition).stream());
  }

  private static List<CatalogRow> createRows(String definition) {
    String[] fields = definition.split(" ", 4);
    int oid = Integer.parseInt(fields[0]);
    int arrayOid = Integer.parseInt(fields[1]);
    String name = fields[2];
    String sqlName = fields[fields.length - 1];
    Set<String> keys = new LinkedHashSet<>(List.of(sqlName, '"' + name + '"'));
    keys.addAll(ALIASES.getOrDefault(name, List.of()));
    if (!name.equals("char")) {
      // Without quotes, char is the keyword for bpchar.
      keys.add(name);
    }
    List<CatalogRow> rows = new ArrayList<>();
    keys.forEach(key -> rows.add(createRow(key, oid, sqlName)));
    if (arrayOid != 0) {
      rows.add(createRow("_" + name, arrayOid, sqlName + "[]"));
      keys.forEach(key -> rows.add(createRow(key + "[]", arrayOid, sqlName + "[]")));
    }
    return rows;
  }

  private static CatalogRow createRow(String key, int oid, String sqlName) {
    return new CatalogRow()
        .setValue("object_key", key)
        .setValue("oid", oid)
        .setValue("sql_name", sqlName);
  }
}
