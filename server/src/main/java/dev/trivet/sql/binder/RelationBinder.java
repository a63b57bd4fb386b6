package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationName;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.VirtualTables.VirtualTable;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves a relation name: to a CTE, a table of {@code pg_catalog}, or a stored table or view. */
final class RelationBinder {

  private final BindContext context;

  RelationBinder(BindContext context) {
    this.context = context;
  }

  Source bind(QualifiedName identifier, Scope scope) {
    context.getPlans().countTable();
    String localName = Identifiers.truncateName(identifier.name());
    Relation commonTable = identifier.schema() == null ? scope.commonTables().get(localName) : null;
    if (commonTable != null) {
      return createSource(commonTable.instantiate(context.getPlans()), null, localName);
    }
    RelationName name = resolveName(identifier);
    String key =
        context
            .findCurrentView()
            .flatMap(view -> view.findDependency(name.getKey()))
            .orElse(name.getKey());
    Relation relation =
        context.getNames().isSystemTable(name)
            ? bindVirtualTable(name)
            : bindStoredRelation(key, identifier.position());
    return createSource(relation, name.schema(), name.name());
  }

  Table resolveTable(QualifiedName identifier) {
    RelationName name = resolveName(identifier);
    CatalogSnapshot snapshot = context.getSnapshot();
    return snapshot
        .findTable(name.getKey())
        .filter(_ -> snapshot.getState().hasRelation(name))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"" + identifier + "\" is not a stored table",
                    identifier.position()));
  }

  private RelationName resolveName(QualifiedName identifier) {
    Optional<View> view = context.findCurrentView();
    if (view.isPresent()) {
      return context.getNames().resolveInView(identifier, view.get());
    }
    RelationName name = context.getNames().resolveRelation(identifier);
    if (identifier.schema() == null) {
      context.getResolvedSchemas().put(identifier.name(), name.schema());
    }
    return name;
  }

  private Relation bindStoredRelation(String key, int position) {
    context.requirePrivilege(key, Privilege.SELECT);
    CatalogSnapshot snapshot = context.getSnapshot();
    Relation relation =
        snapshot
            .findView(key)
            .map(this::bindView)
            .orElseGet(() -> bindTable(snapshot.findTable(key).orElseThrow()));
    context.getRelationNames().add(key);
    context
        .findCurrentView()
        .ifPresent(view -> context.getRelationPositions(view, key).add(position));
    return relation;
  }

  private Relation bindTable(Table table) {
    Relation rows = bindScan(table, table.layout());
    return context.editTable(
        table, rows.selectFirstColumns(getVisibleCount(table.name(), rows.columns().size())));
  }

  private int getVisibleCount(String relationName, int columnCount) {
    return context
        .findCurrentView()
        .map(reader -> reader.visibleColumnCounts().get(relationName))
        .orElse(columnCount);
  }

  /** {@code scanned} may have hidden columns, if the statistics of {@code table} do. */
  Relation bindScan(Table table, TableLayout scanned) {
    List<PlanNode.ScanColumn> columns = new ArrayList<>();
    for (ColumnLayout layout : scanned.columns()) {
      int index = columns.size();
      Column column = context.getPlans().allocate(layout.name(), layout.type());
      columns.add(
          new PlanNode.ScanColumn(column, index, table.statistics().columns().get(index).domain()));
    }
    List<Column> outputs = columns.stream().map(PlanNode.ScanColumn::column).toList();
    return Relation.of(
        new PlanNode.Scan(table.id(), table.name(), columns, Constant.TRUE, List.of(), outputs));
  }

  /** The statement depends on the view, and not directly on what the view reads. */
  Relation bindView(View view) {
    Set<String> directNames = Set.copyOf(context.getRelationNames());
    Relation relation =
        context.bindInView(
            view,
            () ->
                new QueryBinder(context).bindQuery(SqlParser.parseQuery(view.sql()), Scope.EMPTY));
    context.getRelationNames().retainAll(directNames);
    List<String> names = new ArrayList<>(view.columnNames());
    relation.names().stream().skip(names.size()).forEach(names::add);
    if (names.size() > relation.columns().size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "view \"%s\" has %d columns, but its query returns %d"
              .formatted(view.name(), names.size(), relation.columns().size()),
          0);
    }
    int columnCount = getVisibleCount(view.name(), names.size());
    return new Relation(
        relation.plan(),
        relation.columns().subList(0, columnCount),
        names.subList(0, columnCount),
        relation.order(),
        Map.of());
  }

  private Relation bindVirtualTable(RelationName tableName) {
    if (tableName.schema().equals(VirtualTables.CATALOG_SCHEMA)) {
      context.markCatalogRead();
    }
    VirtualTable table =
        context
            .getSession()
            .getVirtualTables()
            .findTable(tableName.schema(), tableName.name())
            .orElseThrow();
    List<Column> columns = new ArrayList<>();
    for (String name : table.columnNames()) {
      columns.add(context.getPlans().allocate(name, table.columnTypes().get(columns.size())));
    }
    return Relation.of(
        new PlanNode.Values(columns, context.omitsSystemRows() ? List.of() : table.rows().get()));
  }

  private static Source createSource(Relation relation, @Nullable String schema, String name) {
    Source source = Source.of(relation);
    return source.withNamespace(source.namespace().nameTable(schema, name));
  }
}
