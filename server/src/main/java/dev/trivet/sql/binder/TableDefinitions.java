package dev.trivet.sql.binder;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.ConstraintDefinition;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Checks and resolves the definitions of tables and views. */
public final class TableDefinitions {
  private TableDefinitions() {}

  /**
   * The default distribution key is the primary key. A table that is only LIKE another takes its
   * placement, unless the statement has one or defines a primary key.
   */
  public static TableDefinition define(
      Statement.CreateTable create, Function<QualifiedName, Table> resolveTable) {
    List<ColumnLayout> columns = new ArrayList<>();
    TableLayout copied = null;
    List<ConstraintDefinition> constraints = new ArrayList<>();
    List<String> copiedKey = List.of();
    for (Statement.TableElement element : create.columns()) {
      switch (element) {
        case Statement.ColumnDefinition column -> {
          columns.add(defineColumn(column));
          constraints.addAll(column.constraints());
        }
        case ConstraintDefinition constraint -> constraints.add(constraint);
        case Statement.LikeTable like -> {
          Table source = resolveTable.apply(like.table());
          copied = source.layout();
          if (like.copiesKeys()) {
            copiedKey =
                source
                    .getConstraints()
                    .findPrimaryKey()
                    .map(Constraint::columnNames)
                    .orElse(copiedKey);
          }
          columns.addAll(copied.columns());
        }
      }
    }
    Optional<List<String>> primaryKey =
        constraints.stream()
            .filter(constraint -> constraint.kind() == Constraint.Kind.PRIMARY_KEY)
            .map(ConstraintDefinition::columnNames)
            .findFirst();
    TableDefinition definition =
        createDefinition(
            create.table(),
            List.copyOf(columns),
            create.placement().withDefaultKey(primaryKey.orElse(copiedKey)));
    return copied != null
            && primaryKey.isEmpty()
            && columns.size() == copied.columns().size()
            && create.placement().equals(Statement.Placement.DEFAULT)
        ? new TableDefinition(definition.name(), copied)
        : definition;
  }

  public static ColumnLayout defineColumn(Statement.ColumnDefinition column) {
    return new ColumnLayout(
        Identifiers.truncateName(column.name()),
        TypeNames.resolveStored(column.type()),
        column.notNull());
  }

  public static TableDefinition define(Statement.CreateTableAs create, BoundQuery query) {
    return define(
        create.table(),
        applyColumnNames(create.table(), create.columnNames(), query),
        query.resultColumns().stream().map(Column::type).toList(),
        create.placement());
  }

  public static TableDefinition define(
      QualifiedName table,
      List<String> columnNames,
      List<DataType> types,
      Statement.Placement placement) {
    List<ColumnLayout> columns = new ArrayList<>();
    for (DataType type : types) {
      columns.add(
          new ColumnLayout(
              columnNames.get(columns.size()), TypeNames.checkStorable(type, 0), false));
    }
    return createDefinition(table, columns, placement);
  }

  /** Returns the layout of {@code table} with the distribution of {@code placement}. */
  public static TableLayout redistribute(Table table, Statement.Placement placement) {
    TableLayout layout =
        createDefinition(
                new QualifiedName(null, table.name(), 0), table.layout().columns(), placement)
            .layout();
    return new TableLayout(
        layout.columns(), layout.distribution(), layout.keyIndexes(), table.layout().sortIndex());
  }

  /** Returns the index of each column that INSERT or COPY lists, or all if it lists none. */
  public static List<Integer> findColumnIndexes(StoredRelation table, List<String> names) {
    List<String> available = table.getColumnNames();
    return names.isEmpty()
        ? IntStream.range(0, available.size()).boxed().toList()
        : findIndexes(names, available, table.name());
  }

  static void checkDistinct(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new TrivetException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }

  /** Returns the column names of a relation that {@code query} defines. */
  public static List<String> applyColumnNames(
      QualifiedName relation, List<String> aliases, BoundQuery query) {
    if (aliases.size() > query.names().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "too many column names were specified", relation.position());
    }
    List<String> names =
        OutputNames.applyAliases(query.names(), aliases, relation.name(), relation.position());
    checkDistinct(names);
    return names;
  }

  private static TableDefinition createDefinition(
      QualifiedName table, List<ColumnLayout> columns, Statement.Placement placement) {
    String name = Identifiers.truncateName(table.name());
    if (columns.isEmpty()) {
      throw SqlException.unsupported("a table without columns", table.position());
    }
    SqlLimits.checkColumnCount(columns.size());
    List<String> names = columns.stream().map(ColumnLayout::name).toList();
    checkDistinct(names);
    List<Integer> keys =
        placement.keyColumns().isEmpty()
            ? List.of(0)
            : findIndexes(placement.keyColumns(), names, name);
    TableLayout layout =
        switch (placement.kind()) {
          case HASH -> TableLayout.of(columns, Distribution.HASH, keys);
          case REPLICATED -> TableLayout.of(columns, Distribution.REPLICATED, List.of());
          case RANDOM -> TableLayout.of(columns, Distribution.RANDOM, List.of());
        };
    if (placement.sortColumn() == null) {
      return new TableDefinition(name, layout);
    }
    int sortIndex = findIndexes(List.of(placement.sortColumn()), names, name).getFirst();
    if (!columns.get(sortIndex).type().isOrderedLong()) {
      throw SqlException.unsupported(
          "SORTED BY a column of type " + columns.get(sortIndex).type(), table.position());
    }
    return new TableDefinition(
        name, new TableLayout(columns, layout.distribution(), layout.keyIndexes(), sortIndex));
  }

  private static List<Integer> findIndexes(
      List<String> identifiers, List<String> available, String table) {
    List<String> names =
        identifiers.stream()
            .map(name -> Identifiers.resolveName(name, available::contains))
            .toList();
    checkDistinct(names);
    for (String name : names) {
      if (!available.contains(name)) {
        throw new TrivetException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist".formatted(name, table));
      }
    }
    return names.stream().map(available::indexOf).toList();
  }
}
