package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.View;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.TableReferences;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The query of a view in a form that means the same under every search path.
 *
 * @param dependencyIds see {@link View#dependencies}
 */
public record ViewText(String sql, SortedMap<String, Long> dependencyIds) {
  public View createView(
      long id,
      String name,
      ObjectProperties properties,
      List<String> columnNames,
      ZoneId timeZone) {
    return new View(
        id,
        name,
        properties,
        sql,
        columnNames,
        List.copyOf(dependencyIds.keySet()),
        List.copyOf(dependencyIds.values()),
        timeZone.getId(),
        Map.of(),
        View.CURRENT_SYSTEM_VERSION);
  }

  public boolean readsTemporaryRelation(CatalogState state) {
    return dependencyIds.values().stream()
        .flatMap(id -> state.findRelation(id).stream())
        .anyMatch(state.database()::isTemporary);
  }

  /**
   * A view reads an unqualified name as a table of {@code pg_catalog}, or else as a dependency. A
   * name that denotes something else gets its schema in the text.
   */
  static ViewText create(Statement.CreateView create, BindContext context) {
    if (context.isPastRead()) {
      throw SqlException.unsupported("FOR SYSTEM_TIME AS OF in a view", 0);
    }
    SortedMap<String, Long> ids = new TreeMap<>();
    Map<Integer, TableReferences.Replacement> replacements = new HashMap<>();
    for (NameBinding binding : context.getNameBindings()) {
      if (binding.reader() != null) {
        continue;
      }
      QualifiedName name = binding.name();
      if (binding.relation() != null) {
        ids.put(RelationKeys.createKey(name.schema(), name.name()), binding.relation().id());
        ids.put(RelationKeys.createKey(binding.schemaName(), name.name()), binding.relation().id());
      }
      if (name.schema() == null && needsSchema(binding, context.getSession().getVirtualTables())) {
        replacements.put(
            name.position() - create.queryOffset(),
            new TableReferences.Replacement(
                binding.schemaName(),
                name.name(),
                binding.columnPositions().stream()
                    .map(position -> position - create.queryOffset())
                    .collect(Collectors.toSet()),
                List.of()));
      }
    }
    return new ViewText(TableReferences.replaceNames(create.queryText(), replacements), ids);
  }

  private static boolean needsSchema(NameBinding binding, VirtualTables systemTables) {
    return binding.relation() == null
        ? !binding.schemaName().equals(Schema.CATALOG_NAME)
        : systemTables.findTable(Schema.CATALOG_NAME, binding.name().name()).isPresent();
  }
}
