package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.PreparedStatement;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.Binder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** EXECUTE of a prepared statement, which is bound and checked again. */
record ExecuteHandler(Statement.Execute execute, StatementExecutor executor)
    implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    PreparedStatement prepared = context.getSession().objects().getStatement(execute.name());
    List<ParameterType> types = prepared.parameterTypes();
    if (prepared.parsed() == null || types.size() != execute.arguments().size()) {
      throw new TrivetException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"%s\": expected %d, got %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    }
    Binder binder = context.createBinder();
    List<Constant> values = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      values.add(binder.bindConstant(execute.arguments().get(i), types.get(i).getDataType()));
    }
    Result result = executor.execute(prepared, values, record);
    if (result.rows() != null) {
      try {
        executor.checkResultColumns(
            prepared, executor.getCurrentColumns(prepared), result.rows().getColumns());
      } catch (TrivetException error) {
        result.rows().close();
        throw error;
      }
    }
    return result;
  }

  @Override
  public @Nullable List<ResultColumn> describeColumns(StatementContext context) {
    return context.getSession().objects().getStatement(execute.name()).columns();
  }

  @Override
  public boolean needsFinishedLoads() {
    return false;
  }
}
