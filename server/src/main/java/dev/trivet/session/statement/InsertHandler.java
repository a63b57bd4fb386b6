package dev.trivet.session.statement;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.BoundInsert;
import dev.trivet.sql.binder.ConflictKeys;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** INSERT. Consecutive ones of literals in a transaction share an {@code OpenLoad}. */
record InsertHandler(Statement.Insert insert, String sql) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    LoadCommands loads = new LoadCommands(context, record);
    Transaction transaction = context.beginRowWrite("INSERT", insert.table());
    BoundInsert bound = context.createBinder().bindInsert(insert);
    Statement.ConflictTarget conflicts = insert.skippedConflicts();
    if (conflicts != null) {
      LoadCommands.refuseLoadLabel(context, bound.table(), "ON CONFLICT");
    }
    // Uncommitted rows have no version that would distinguish those of two transactions.
    boolean hasSource =
        !context.getLoadLabel(bound.table()).isEmpty()
            && !context.hasUnversionedRead()
            && transaction.readsOnlyCommittedRows(
                bound.query().relationIds(), context.getSnapshot());
    UnaryOperator<RowChecksum> addSource =
        checksum ->
            hasSource
                ? checksum.withSourceHash(SourceHash.computeHash(sql, bound.query(), context))
                : checksum;
    String tag =
        "INSERT 0 "
            + loads.loadQuery(
                transaction, bound.table(), bound.query(), bound.absentIndexes(), addSource);
    Result result = hasOnlyLiterals() ? Result.ofTag(tag) : loads.finishLoad(tag);
    if (conflicts != null) {
      transaction.recordArbiters(
          bound.table().id(), ConflictKeys.resolveKeys(bound.table(), conflicts));
    }
    return result;
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    context.createBinder().forDescription().bindInsert(insert);
    return null;
  }

  @Override
  public boolean needsFinishedLoads() {
    return !hasOnlyLiterals();
  }

  /** Returns whether the rows of {@code insert} cannot depend on any table. */
  private boolean hasOnlyLiterals() {
    return insert.skippedConflicts() == null
        && insert.query().body() instanceof QueryBody.ValueRows values
        && insert.query().equals(Query.of(values))
        && values.rows().stream().flatMap(List::stream).allMatch(InsertHandler::isLiteral);
  }

  private static boolean isLiteral(SqlExpression expression) {
    return switch (expression) {
      case SqlExpression.Literal _, SqlExpression.Parameter _, SqlExpression.DefaultValue _ -> true;
      case SqlExpression.TypeCast cast -> isLiteral(cast.operand());
      case SqlExpression.Operation operation ->
          operation.operands().stream().allMatch(InsertHandler::isLiteral);
      default -> false;
    };
  }
}
