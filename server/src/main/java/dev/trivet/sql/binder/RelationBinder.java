package dev.trivet.sql.binder;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SearchPath;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.binder.VirtualTables.VirtualTable;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Resolves a relation name: to a CTE, a table of {@code pg_catalog}, or a stored table or view. */
final class RelationBinder {

  /** A row's own constants and lists, and its references to shared constants in three plans. */
  private static final long VIRTUAL_ROW_BYTES = 256;

  private static final long VIRTUAL_VALUE_BYTES = 12;

  private final BindContext context;

  RelationBinder(BindContext context) {
    this.context = context;
  }

  Source bind(QualifiedName identifier, Scope scope) {
    QualifiedName name = NameResolver.truncateName(identifier);
    context.getPlans().countTable();
    Relation commonTable =
        name.schema() == null
            ? scope.commonTables().get(Identifiers.truncateName(name.name()))
            : null;
    if (commonTable != null) {
      context.getSettingAccesses().addCteUse(commonTable.plan());
      Relation use = commonTable.instantiate(context.getPlans());
      if (!use.columns().equals(commonTable.columns())) {
        // PostgreSQL materializes a CTE with a second use.
        List.of(commonTable, use).forEach(context.getTyping().getBarriers()::addColumns);
      }
      Source source = Source.of(use);
      return source.withNamespace(source.namespace().nameTable(null, name.name()));
    }
    View reader = context.findCurrentView().orElse(null);
    // A view records what its names denote, so the path of its reader must not matter.
    NameResolver resolver =
        reader == null
            ? context.getResolver()
            : context.getResolver().withSearchPath(SearchPath.PUBLIC);
    String schema = resolver.findSystemSchema(name).orElse(null);
    if (schema == null) {
      return bindStoredRelation(identifier, resolver, reader);
    }
    if (schema.equals(Schema.CATALOG_NAME) || schema.equals(Schema.INFORMATION_NAME)) {
      context.markCatalogRead();
    }
    VirtualTable table = resolver.virtualTables().findTable(schema, name.name()).orElseThrow();
    return createSource(
        resolver
            .virtualTables()
            .findStoredRows(schema, name.name())
            .filter(rows -> context.needsVirtualRows() && !rows.tables().isEmpty())
            .map(new StoredRowsBinder(context, table)::bindRows)
            .orElseGet(() -> bindVirtualTable(table, name.name().equals("pg_settings"))),
        new NameBinding(name, schema, null, reader, new HashSet<>()));
  }

  private Source bindStoredRelation(
      QualifiedName name, NameResolver resolver, @Nullable View reader) {
    StoredRelation stored;
    String writtenName;
    String schemaName;
    if (reader == null) {
      stored = resolver.getRelation(name);
      writtenName = stored.name();
      schemaName = context.getSnapshot().getState().getSchema(stored).getLocalName();
      context.getRelationIds().add(stored.id());
    } else {
      writtenName =
          Identifiers.resolveName(
              name.name(), whole -> reader.findDependencyId(name.schema(), whole).isPresent());
      stored =
          resolver
              .findDependency(reader, name.schema(), writtenName)
              .orElseGet(() -> resolver.getRelation(name));
      schemaName = reader.getOriginalSchemaName(stored.id());
    }
    context
        .getRelationUses()
        .add(new RelationUse(stored, Privilege.SELECT, reader, name.position()));
    Relation relation =
        switch (stored) {
          case Table table -> bindTable(table);
          case View view -> bindView(view);
        };
    return createSource(
        relation,
        new NameBinding(
            new QualifiedName(name.schema(), writtenName, name.position()),
            schemaName,
            stored,
            reader,
            new HashSet<>()));
  }

  private Relation bindTable(Table table) {
    Relation rows = bindScan(table, table.layout());
    return context.editTable(
        table, rows.selectFirstColumns(getVisibleCount(table, rows.columns().size())));
  }

  private int getVisibleCount(StoredRelation relation, int columnCount) {
    return context
        .findCurrentView()
        .flatMap(reader -> reader.findVisibleColumnCount(relation.id()))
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

  Relation bindView(View view) {

    Relation relation = context.bindInView(view, () -> bindViewText(view));

    List<String> names = new ArrayList<>(view.columnNames());
    relation.names().stream().skip(names.size()).forEach(names::add);
    if (names.size() > relation.columns().size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "view \"%s\" has %d columns, but its query returns %d"
              .formatted(view.name(), names.size(), relation.columns().size()),
          0);
    }
    int columnCount = getVisibleCount(view, names.size());
    return new Relation(
        relation.plan(),
        relation.columns().subList(0, columnCount),
        names.subList(0, columnCount),
        relation.order(),
        relation.resultOrder(),
        Map.of());
  }

  private Relation bindViewText(View view) {
    AtomicLong reservedBytes = new AtomicLong();
    Query query =
        SqlParser.parseQuery(
            view.sql(),
            bytes ->
                context.getSession().reserveWorkingBytes(bytes - reservedBytes.getAndSet(bytes)));
    return LegacyViewColumns.restoreOrder(
        view, query, new QueryBinder(context).bindSource(query, Scope.EMPTY));
  }

  Relation bindVirtualTable(VirtualTable table, boolean listsSettings) {
    List<Column> columns = new ArrayList<>();
    for (String name : table.columnNames()) {
      columns.add(context.getPlans().allocate(name, table.columnTypes().get(columns.size())));
    }
    List<List<Expression>> rows = new ArrayList<>();
    if (context.needsVirtualRows()) {
      context.getSession().markUnversionedRead();
      long rowBytes = VIRTUAL_ROW_BYTES + columns.size() * VIRTUAL_VALUE_BYTES;
      table
          .rows()
          .get()
          .forEach(
              row -> {
                TimeSlice.checkpoint();
                context.getSession().reserveWorkingBytes(rowBytes);
                rows.add(listsSettings ? bindSettingRow(row) : row);
              });
    }
    return Relation.of(new PlanNode.Values(columns, List.copyOf(rows)));
  }

  /** A {@code row} of {@code pg_settings} starts with a name and its value before the statement. */
  private List<Expression> bindSettingRow(List<Expression> row) {
    String value =
        context
            .getSettings()
            .readSetting(
                String.valueOf(((Constant) row.get(0)).bytesValue()),
                String.valueOf(((Constant) row.get(1)).bytesValue()));
    List<Expression> bound = new ArrayList<>(row);
    bound.set(1, Constant.ofString(row.get(1).type(), value));
    return bound;
  }

  private Source createSource(Relation relation, NameBinding binding) {
    context.getNameBindings().add(binding);
    Source source = Source.of(relation);
    return source.withNamespace(
        source
            .namespace()
            .nameTable(binding.schemaName(), binding.name().name(), binding.columnPositions()));
  }
}
