package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.expression.ArrayResolver;
import dev.trivet.expression.value.Errors;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds the functions that read the session, as constants, so every attempt of a query agrees. */
final class SessionFunctions {
  private final BindContext context;
  private final SessionContext session;
  private final Typing typing;
  private final ExpressionBinder expressions;

  SessionFunctions(BindContext context, ExpressionBinder expressions) {
    this.context = context;
    this.session = context.getSession();
    this.typing = context.getTyping();
    this.expressions = expressions;
  }

  Optional<Expression> bind(String name, List<Expression> arguments, int position) {
    if (arguments.isEmpty()) {
      return bindWithoutArguments(name, position);
    }
    Expression first = arguments.getFirst();
    return Optional.ofNullable(
        switch (name + "/" + arguments.size()) {
          case "age/1" ->
              typing.resolveCall(
                  "age", typing.castExplicitly(getCurrentDate(), getAgeType(first)), first);
          case "current_schemas/1" ->
              listPath(expressions.evaluate(typing.castToBoolean(first, name), position));
          case "pg_typeof/1" -> createText(Errors.getTypeName(first.type()));
          // With a column as its argument, it is a catalog function that reads pg_settings.
          case "current_setting/1" ->
              Expressions.findColumns(first).isEmpty()
                  ? getSetting(first, Constant.FALSE, position)
                  : null;
          // The statement replaces each process id by the outcome of its signal.
          case "pg_cancel_backend/1", "pg_terminate_backend/1" -> {
            session.checkSignalCall(name, position);
            yield typing.castImplicitly(first, DataType.INTEGER);
          }
          case "set_config/3" -> assignSetting(arguments, position);
          case "current_setting/2" -> getSetting(first, arguments.getLast(), position);
          default -> null;
        });
  }

  private Optional<Expression> bindWithoutArguments(String name, int position) {
    return Optional.ofNullable(
        switch (name) {
          case "now", "current_timestamp", "transaction_timestamp" ->
              createTimestamp(session.getTransactionStartTime());
          case "statement_timestamp" -> createTimestamp(session.getStatementStartTime());
          case "localtimestamp" ->
              typing.castExplicitly(
                  createTimestamp(session.getTransactionStartTime()), DataType.TIMESTAMP);
          case "current_date" -> getCurrentDate();
          case "localtime" ->
              typing.castExplicitly(
                  createTimestamp(session.getTransactionStartTime()), DataType.TIME);
          case "current_time" -> throw SqlException.unsupported("type timetz", position);
          case "current_user", "current_role", "user" ->
              createText(session.getAccess().getRole().name());
          case "session_user" -> createText(session.getUserName());
          case "current_catalog", "current_database" -> createText(session.getDatabaseName());
          case "current_schema" ->
              listPathNames(false).stream()
                  .findFirst()
                  .map(SessionFunctions::createText)
                  .orElse(Constant.ofNull(DataType.TEXT));
          case "version" -> createText(session.getVersion());
          case "pg_backend_pid" -> Constant.ofLong(DataType.INTEGER, session.getProcessId());
          default -> null;
        });
  }

  private Expression listPath(Constant includesImplicit) {
    return ArrayResolver.createArray(
        DataType.TEXT,
        listPathNames(includesImplicit.equals(Constant.TRUE)).stream()
            .<Expression>map(SessionFunctions::createText)
            .toList());
  }

  private List<String> listPathNames(boolean includesImplicit) {
    session.markUnversionedRead();
    return context.getResolver().listPathNames(includesImplicit);
  }

  private Expression getCurrentDate() {
    return typing.castExplicitly(createTimestamp(session.getTransactionStartTime()), DataType.DATE);
  }

  private Expression getSetting(Expression name, Expression missingAllowed, int position) {
    Constant text = expressions.evaluate(typing.castImplicitly(name, DataType.TEXT), position);
    if (text.bytesValue() == null) {
      return text;
    }
    String key = text.bytesValue().toString().toLowerCase(Locale.ROOT);
    Optional<String> value =
        session.findSetting(key).map(old -> context.getSettings().readSetting(key, old));
    Constant allowed =
        expressions.evaluate(typing.castToBoolean(missingAllowed, "current_setting"), position);
    if (value.isEmpty() && allowed.equals(Constant.FALSE)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "unrecognized configuration parameter \"" + text.bytesValue() + "\"",
          position);
    }
    return value.map(SessionFunctions::createText).orElse(Constant.ofNull(DataType.TEXT));
  }

  private Expression assignSetting(List<Expression> arguments, int position) {
    String name = evaluateText(arguments.get(0), position);
    String value = evaluateText(arguments.get(1), position);
    Constant local =
        expressions.evaluate(typing.castToBoolean(arguments.get(2), "set_config"), position);
    // A parameter is NULL while its statement is described.
    if (name == null) {
      return Constant.ofNull(DataType.TEXT);
    }
    String result =
        session.assignSetting(
            new Statement.SetSetting(name, value, local.equals(Constant.TRUE), false), position);
    context.getSettings().addAssignment(name, result);
    return createText(result);
  }

  private @Nullable String evaluateText(Expression value, int position) {
    Constant text = expressions.evaluate(typing.castImplicitly(value, DataType.TEXT), position);
    return Objects.toString(text.bytesValue(), null);
  }

  private static DataType getAgeType(Expression argument) {
    return argument.type().equals(DataType.TIMESTAMP) ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
  }

  private static Constant createTimestamp(Instant time) {
    return Constant.ofLong(DataType.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  private static Constant createText(String value) {
    return Constant.ofString(DataType.TEXT, value);
  }
}
