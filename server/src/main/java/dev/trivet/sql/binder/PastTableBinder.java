package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.RelationKeys;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds a table with FOR SYSTEM_TIME AS OF. */
record PastTableBinder(BindContext context) {
  private static final String CLAUSE = "FOR SYSTEM_TIME AS OF";

  /** A table that is not in the statement's snapshot, and the privilege that its reader needs. */
  private record OtherTable(Table table, Privilege privilege) {}

  Source bindTable(FromItem.PastTable item, Scope scope) {
    QualifiedName name = NameResolver.truncateName(item.name());
    if (name.schema() == null && scope.commonTables().containsKey(name.name())) {
      throw SqlException.unsupported(CLAUSE + " on a WITH query", name.position());
    }
    context.getPlans().countTable();
    context.markPastRead();
    int previousUseCount = context.getParameters().getUseCount();
    OptionalLong micros = evaluateTime(item.time());
    Optional<OtherTable> other = findOtherTable(item.name(), micros);
    Table table = other.map(OtherTable::table).orElseGet(() -> getCurrentTable(item.name()));
    if (other.isPresent()) {
      // A later TRUNCATE or DROP of this name affects the table that has the name now.
      context
          .getResolver()
          .findRelation(item.name())
          .ifPresentOrElse(
              current -> context.addReadRelation(current.id()),
              () -> context.getResolver().recordPastLookup(item.name(), table));
    }
    context
        .getRelationUses()
        .add(
            new RelationUse(
                table,
                other.map(OtherTable::privilege).orElse(Privilege.SELECT),
                null,
                name.position()));
    Table rows =
        micros.isPresent() ? context.getSession().openPastTable(table, micros.getAsLong()) : table;
    if (micros.isPresent() && context.getParameters().getUseCount() > previousUseCount) {
      checkDescribedTypes(item.name(), rows, context.getParameters().getTypes().size() > 1);
    }
    String schemaName =
        context
            .getSnapshot()
            .getState()
            .database()
            .findSchema(table.getSchemaId())
            .map(Schema::name)
            .orElse(name.schema());
    Source source = Source.of(new RelationBinder(context).bindScan(rows, rows.layout()));
    return source.withNamespace(source.namespace().nameTable(schemaName, table.name()));
  }

  /**
   * The statement was described without its time, so its other parameters and its result have the
   * types that follow from today's columns. An alias list or a star matches columns by position,
   * which matters only if the statement {@code hasOtherParameters}.
   */
  private void checkDescribedTypes(QualifiedName name, Table rows, boolean hasOtherParameters) {
    Table described =
        findOtherTable(name, OptionalLong.empty())
            .map(OtherTable::table)
            .orElseGet(() -> getCurrentTable(name));
    List<DataType> describedTypes = described.layout().getTypes();
    List<ColumnLayout> columns = rows.layout().columns();
    for (int position = 0; position < columns.size(); position++) {
      ColumnLayout column = columns.get(position);
      DataType type = column.type().withoutModifiers();
      if (IntStream.of(
              described.getColumnNames().indexOf(column.name()), hasOtherParameters ? position : -1)
          .filter(index -> index >= 0 && index < describedTypes.size())
          .anyMatch(index -> !describedTypes.get(index).withoutModifiers().equals(type))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "column \"%s\" of \"%s\" had type %s at that time, so the time of %s must be a literal, not a parameter"
                .formatted(column.name(), name, column.type(), CLAUSE),
            name.position());
      }
    }
  }

  /** Returns nothing while the statement is only described, and a parameter has no value. */
  private OptionalLong evaluateTime(SqlExpression syntax) {
    ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, CLAUSE);
    Expression bound =
        context
            .getTyping()
            .castForAssignment(binder.bind(syntax), DataType.TIMESTAMPTZ, "system_time");
    Constant time = binder.evaluate(bound, syntax.position());
    if (!Parameters.replaceWithNulls(bound).equals(bound)) {
      return OptionalLong.empty();
    }
    if (time.longValue() == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the time of " + CLAUSE + " is NULL",
          syntax.position());
    }
    return OptionalLong.of(time.longValue());
  }

  /**
   * Returns the table that had {@code name} at that time, unless the statement's own one existed.
   * Only the latest committed state knows that: the statement's snapshot may be older than the
   * time, and its uncommitted drops have no time yet.
   */
  private Optional<OtherTable> findOtherTable(QualifiedName name, OptionalLong micros) {
    CatalogState seen = context.getSnapshot().getState();
    CatalogState latest =
        micros.isPresent() ? context.getSession().readLatestState(micros.getAsLong()) : seen;
    Predicate<Table> existed =
        table ->
            latest.findRetainedTable(table.id()).isPresent()
                && micros.stream().allMatch(latest.retention().getHistory(table.id())::existedAt);
    // The read of such a table is refused as ambiguous.
    Predicate<Table> mayHaveExisted =
        table ->
            micros.isPresent()
                && latest
                    .retention()
                    .getHistory(table.id())
                    .findNextChangeMicros(micros.getAsLong())
                    .stream()
                    .anyMatch(latest.retention().anomalies()::isFutureDated);
    return findMatchingTable(name, latest, existed)
        .or(() -> findMatchingTable(name, latest, existed.or(mayHaveExisted)));
  }

  /**
   * Returns a table of this name for which {@code existed} holds, unless it holds for the
   * statement's own one.
   */
  private Optional<OtherTable> findMatchingTable(
      QualifiedName name, CatalogState latest, Predicate<Table> existed) {
    NameResolver resolver = context.getResolver();
    CatalogState seen = context.getSnapshot().getState();
    Optional<StoredRelation> current = resolver.findRelation(name);
    if (current.isPresent() && (!(current.get() instanceof Table table) || existed.test(table))) {
      return Optional.empty();
    }
    return resolver.listSchemas(name).stream()
        .filter(schema -> current.isEmpty() || current.get().getSchemaId() == schema.id())
        .flatMap(
            schema -> Stream.of(seen, latest).flatMap(state -> streamTables(state, schema, name)))
        // A table that the statement sees under another name keeps that name.
        .filter(other -> seen.findRelation(other.table.id()).isEmpty() && existed.test(other.table))
        .findFirst();
  }

  /** Returns the live and the dropped tables of this name in {@code state}. */
  private Stream<OtherTable> streamTables(CatalogState state, Schema schema, QualifiedName name) {
    String key = RelationKeys.createKey(schema.id(), Identifiers.truncateName(name.name()));
    NameResolver resolver =
        context.getSession().createResolver(context.getSnapshot().withState(state, () -> {}));
    // The grants on a dropped table can no longer be revoked, so they do not count.
    return Stream.concat(
        Stream.ofNullable(state.tables().get(key))
            .filter(table -> Retention.coversTable(table, state.database()))
            .map(table -> new OtherTable(table, Privilege.SELECT)),
        resolver.listDroppedTables(schema, name).stream()
            .map(table -> new OtherTable(table, Privilege.OWN)));
  }

  private Table getCurrentTable(QualifiedName name) {
    if (context.getResolver().getRelation(name) instanceof Table table
        && Retention.coversTable(table, context.getSnapshot().getState().database())) {
      return table;
    }
    throw new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "%s needs a permanent table, but \"%s\" is a view or temporary".formatted(CLAUSE, name),
        name.position());
  }
}
