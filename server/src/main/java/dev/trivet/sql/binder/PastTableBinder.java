package dev.trivet.sql.binder;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.SqlExpression;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Binds a table with FOR SYSTEM_TIME AS OF. */
record PastTableBinder(BindContext context) {
  private static final String CLAUSE = "FOR SYSTEM_TIME AS OF";

  Source bindTable(FromItem.PastTable item, Scope scope) {
    QualifiedName name = NameResolver.truncateName(item.name());
    if (name.schema() == null && scope.commonTables().containsKey(name.name())) {
      throw SqlException.unsupported(CLAUSE + " on a WITH query", name.position());
    }
    context.getPlans().countTable();
    context.markPastRead();
    OptionalLong micros = evaluateTime(item.time());
    Optional<Table> dropped = findDroppedTable(item.name(), micros);
    Table table = dropped.orElseGet(() -> getCurrentTable(item.name()));
    // The grants on a dropped table can no longer be revoked, so they do not count.
    context
        .getRelationUses()
        .add(
            new RelationUse(
                table,
                dropped.isPresent() ? Privilege.OWN : Privilege.SELECT,
                null,
                name.position()));
    Table rows =
        micros.isPresent() ? context.getSession().openPastTable(table, micros.getAsLong()) : table;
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
   * Returns the dropped table that had {@code name} at that time, unless the current one existed.
   */
  private Optional<Table> findDroppedTable(QualifiedName name, OptionalLong micros) {
    NameResolver resolver = context.getResolver();
    Retention retention = context.getSnapshot().getState().retention();
    Predicate<StoredRelation> existed =
        relation -> micros.stream().allMatch(retention.getHistory(relation.id())::existedAt);
    Optional<StoredRelation> current = resolver.findRelation(name);
    if (current.filter(existed).isPresent()) {
      return Optional.empty();
    }
    return resolver.listSchemas(name).stream()
        .filter(schema -> current.isEmpty() || current.get().getSchemaId() == schema.id())
        .flatMap(schema -> resolver.listDroppedTables(schema, name).stream())
        .filter(existed)
        .findFirst();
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
