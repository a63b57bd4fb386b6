package dev.trivet.sql.binder;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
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
    return bind(identifier, scope, null);
  }

  /** A system table may omit the rows that fail {@code where}. */
  Source bind(QualifiedName identifier, Scope scope, @Nullable SqlExpression where) {
    QualifiedName name = NameResolver.truncateName(identifier);
    context.getPlans().countTable();
    Relation commonTable =
        name.schema() == null
            ? scope.commonTables().get(Identifiers.truncateName(name.name()))
            : null;
    if (commonTable != null) {
      context.getSettingAccesses().addCteUse(commonTable.plan());
      Relation use = commonTable.instantiate(context.getPlans());
      context.getObjectIdentifiers().recordCopies(commonTable.columns(), use.columns());
      if (!use.columns().equals(commonTable.columns())) {
        // PostgreSQL materializes a CTE with a second use.
        List.of(commonTable, use).forEach(context.getTyping().getBarriers()::addColumns);
      }
      Source source = Source.of(use);
      return source.withNamespace(source.namespace().nameTable(null, name.name()));
    }
    View reader = context.findCurrentView().orElse(null);

    String schema =
        (reader == null
                ? context.getResolver().findSystemSchema(name)
                : ViewNames.of(context, reader).findSystemSchema(name))
            .orElse(null);
    if (schema == null) {
      return bindStoredRelation(identifier, reader);
    }
    if (schema.equals(Schema.CATALOG_NAME) || schema.equals(Schema.INFORMATION_NAME)) {
      context.markCatalogRead();
    }
    Relation rows = bindSystemTable(schema, name.name(), new RequiredTexts(context, where));
    return createSource(
        reader == null
            ? rows
            : selectColumns(
                rows,
                context
                    .getSession()
                    .getVirtualTables()
                    .listColumnNames(schema, name.name(), reader.systemVersion())),
        new NameBinding(name, schema, null, reader, new HashSet<>()));
  }

  private Relation bindSystemTable(String schema, String name, RequiredTexts required) {
    VirtualTables systemTables = context.getSession().getVirtualTables();
    VirtualTable table =
        systemTables
            .findMatchingRows(schema, name, required::findText)
            .or(() -> systemTables.findTable(schema, name))
            .orElseThrow();
    return systemTables
        .findStoredRows(schema, name)
        .filter(rows -> context.needsVirtualRows() && !rows.tables().isEmpty())
        .map(new StoredRowsBinder(context, table)::bindRows)
        .orElseGet(() -> bindVirtualTable(table, name.equals("pg_settings")));
  }

  private static Relation selectColumns(Relation rows, List<String> names) {
    return Relation.of(
        rows.plan(),
        names.stream().map(name -> rows.columns().get(rows.names().indexOf(name))).toList(),
        names);
  }

  private Source bindStoredRelation(QualifiedName name, @Nullable View reader) {
    StoredRelation stored;
    String writtenName;
    String schemaName;
    if (reader == null) {
      stored = context.getResolver().getRelation(name);
      writtenName = stored.name();
      schemaName = context.getSnapshot().getState().getSchema(stored).getLocalName();

    } else {
      writtenName =
          Identifiers.resolveName(
              name.name(), whole -> reader.findDependencyId(name.schema(), whole).isPresent());
      stored =
          ViewNames.of(context, reader)
              .getRelation(new QualifiedName(name.schema(), writtenName, name.position()));
      schemaName = reader.getOriginalSchemaName(stored.id());
    }
    context
        .getRelationUses()
        .add(new RelationUse(stored, Privilege.SELECT, reader, name.position()));
    Relation relation =
        switch (stored) {
          case Table table -> bindTable(table);
          case View view -> new RestrictedViews(context).bindView(view);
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
    PrimaryKeyScan.findScan(table, rows.columns()).ifPresent(context.getPrimaryKeyScans()::add);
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
    if (view.systemVersion() == View.AMBIGUOUS_SYSTEM_VERSION) {
      return bindView(inferSystemVersion(view));
    }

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

  /** Chooses format 5 if the text then returns exactly the stored columns, and otherwise 6. */
  private View inferSystemVersion(View view) {
    View older = view.withSystemVersion(View.LAST_FORMAT_WITHOUT_IDS);
    BindContext trial = context.createRebinding(false);
    trial.omitVirtualRows();
    try {
      if (new RelationBinder(trial).bindView(older).columns().size() == view.columnNames().size()) {
        return older;
      }
    } catch (TrivetException error) {
      if (!error.getSqlState().isCausedByStatementText()) {
        throw error;
      }
    }
    return view.withSystemVersion(View.LAST_FORMAT_WITHOUT_IDS + 1);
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
