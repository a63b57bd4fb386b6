package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getOptionalName;

import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.BeginContext;
import dev.trivet.sql.parser.PostgresParser.CallContext;
import dev.trivet.sql.parser.PostgresParser.CloseContext;
import dev.trivet.sql.parser.PostgresParser.CommitContext;
import dev.trivet.sql.parser.PostgresParser.DeallocateContext;
import dev.trivet.sql.parser.PostgresParser.DeclareContext;
import dev.trivet.sql.parser.PostgresParser.DiscardContext;
import dev.trivet.sql.parser.PostgresParser.ExecuteContext;
import dev.trivet.sql.parser.PostgresParser.ExpressionsContext;
import dev.trivet.sql.parser.PostgresParser.FetchContext;
import dev.trivet.sql.parser.PostgresParser.InsertContext;
import dev.trivet.sql.parser.PostgresParser.PrepareContext;
import dev.trivet.sql.parser.PostgresParser.ReleaseContext;
import dev.trivet.sql.parser.PostgresParser.ResetContext;
import dev.trivet.sql.parser.PostgresParser.RollbackContext;
import dev.trivet.sql.parser.PostgresParser.SavepointContext;
import dev.trivet.sql.parser.PostgresParser.SelectStatementContext;
import dev.trivet.sql.parser.PostgresParser.SessionStatementContext;
import dev.trivet.sql.parser.PostgresParser.SetContext;
import dev.trivet.sql.parser.PostgresParser.SetTransactionContext;
import dev.trivet.sql.parser.PostgresParser.SettingNameContext;
import dev.trivet.sql.parser.PostgresParser.ShowContext;
import dev.trivet.sql.parser.PostgresParser.SpecialSettingContext;
import dev.trivet.sql.parser.PostgresParser.StatementContext;
import dev.trivet.sql.parser.PostgresParser.TransactionModeContext;
import dev.trivet.sql.parser.PostgresParser.TransactionModesContext;
import dev.trivet.sql.parser.PostgresParser.UnlistenContext;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts the statements about transactions, settings, cursors and users. */
final class SessionStatementBuilder {
  private static final Set<String> DISCARD_TARGETS = Set.of("ALL", "PLANS", "SEQUENCES", "TEMP");

  private SessionStatementBuilder() {}

  static Statement build(SessionStatementContext context) {
    return switch (context) {
      case BeginContext begin -> new Statement.Begin(buildModes(begin.transactionModes()));
      case CommitContext _ -> new Statement.Commit();
      case RollbackContext rollback ->
          rollback.identifier() == null
              ? new Statement.Rollback()
              : new Statement.RollbackToSavepoint(Tokens.getTruncatedName(rollback.identifier()));
      case SavepointContext savepoint ->
          new Statement.Savepoint(Tokens.getTruncatedName(savepoint.identifier()));
      case ReleaseContext release ->
          new Statement.ReleaseSavepoint(Tokens.getTruncatedName(release.identifier()));
      case SetTransactionContext set ->
          new Statement.SetTransaction(buildModes(set.transactionModes()), set.session != null);
      case SetContext set ->
          buildSet(set.settingName(), set.specialSetting(), set.optionValue(), set.local != null);
      case ResetContext reset -> {
        String name = getSettingName(reset.settingName(), reset.specialSetting());
        yield name.equals("all")
            ? new Statement.ResetAll()
            : new Statement.SetSetting(name, null, false, true);
      }
      case ShowContext show ->
          new Statement.Show(getSettingName(show.settingName(), show.specialSetting()));
      case DiscardContext discard -> buildDiscard(discard);
      case PrepareContext prepare -> buildPrepare(prepare);
      case ExecuteContext execute ->
          new Statement.Execute(
              Tokens.getTruncatedName(execute.identifier()), buildArguments(execute.expressions()));
      case DeallocateContext deallocate ->
          new Statement.Deallocate(getOptionalName(deallocate.identifier()));
      case CallContext call ->
          new Statement.Call(
              Tokens.getQualifiedName(call.qualifiedName()), buildArguments(call.expressions()));
      case UnlistenContext _ -> new Statement.Unlisten();
      case DeclareContext declare ->
          new Statement.DeclareCursor(
              Tokens.getTruncatedName(declare.identifier()),
              declare.binary != null,
              declare.hold != null,
              StatementBuilder.buildQuery(declare.query()));
      case FetchContext fetch -> {
        long rowCount = fetch.NUMBER() == null ? 1 : Tokens.getInteger(fetch.NUMBER());
        yield new Statement.Fetch(
            Tokens.getTruncatedName(fetch.identifier()),
            fetch.all == null ? rowCount : Long.MAX_VALUE,
            fetch.move != null);
      }
      case CloseContext close -> new Statement.CloseCursor(getOptionalName(close.identifier()));

      default -> throw Tokens.createSyntaxError(context.getStart());
    };
  }

  private static List<SqlExpression> buildArguments(@Nullable ExpressionsContext arguments) {
    return new QueryBuilder().getExpressionBuilder().buildAll(arguments);
  }

  static Statement.SetSetting buildSet(
      @Nullable SettingNameContext plainName,
      @Nullable SpecialSettingContext specialName,
      List<PostgresParser.OptionValueContext> values,
      boolean isLocal) {
    String name = getSettingName(plainName, specialName);
    String value =
        values.stream()
            .map(StatementBuilder::getOptionValue)
            .map(item -> name.equals("search_path") ? Identifiers.quoteName(item) : item)
            .collect(Collectors.joining(", "));
    boolean isDefault = values.isEmpty() || (name.equals("timezone") && value.equals("local"));
    return new Statement.SetSetting(name, isDefault ? null : value, isLocal, false);
  }

  private static String getSettingName(
      @Nullable SettingNameContext name, @Nullable SpecialSettingContext special) {
    if (name != null) {
      return String.join(".", Tokens.getNameParts(name)).toLowerCase(Locale.ROOT);
    }
    return switch (special == null ? "all" : Tokens.getKeywords(special)) {
      case "time zone" -> "timezone";
      case "names" -> "client_encoding";
      case "schema" -> "search_path";
      case "transaction isolation level" -> "transaction_isolation";
      case String keywords -> keywords.replace(' ', '_');
    };
  }

  private static Statement buildDiscard(DiscardContext discard) {
    String target = getName(discard.label()).toUpperCase(Locale.ROOT).replace("TEMPORARY", "TEMP");
    if (!DISCARD_TARGETS.contains(target)) {
      throw Tokens.createSyntaxError(discard.label().getStart());
    }
    return new Statement.Discard(target);
  }

  private static Statement buildPrepare(PrepareContext prepare) {
    StatementContext target = prepare.statement();
    if (!(target instanceof SelectStatementContext || target instanceof InsertContext)) {
      throw Tokens.createSyntaxError(target.getStart());
    }
    return new Statement.Prepare(
        Tokens.getTruncatedName(prepare.identifier()),
        prepare.typeName().stream().map(TypeBuilder::build).toList(),
        StatementBuilder.build(target));
  }

  private static Statement.TransactionModes buildModes(@Nullable TransactionModesContext modes) {
    String isolationLevel = null;
    Boolean readOnly = null;
    if (modes != null) {
      for (TransactionModeContext mode : modes.transactionMode()) {
        if (mode.isolationLevel() != null) {
          isolationLevel = Tokens.getKeywords(mode.isolationLevel());
        } else if (mode.accessMode() != null) {
          readOnly = mode.accessMode().only != null;
        }
      }
    }
    return new Statement.TransactionModes(isolationLevel, readOnly);
  }
}
