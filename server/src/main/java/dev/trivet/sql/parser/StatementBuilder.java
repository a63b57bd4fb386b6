package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getName;
import static dev.trivet.sql.parser.Tokens.getNames;
import static dev.trivet.sql.parser.Tokens.getPosition;
import static dev.trivet.sql.parser.Tokens.getQualifiedName;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.columnar.SqlState;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.AccessContext;
import dev.trivet.sql.parser.PostgresParser.AlterTableContext;
import dev.trivet.sql.parser.PostgresParser.AnalyzeContext;
import dev.trivet.sql.parser.PostgresParser.CopyFromContext;
import dev.trivet.sql.parser.PostgresParser.CopyOptionsContext;
import dev.trivet.sql.parser.PostgresParser.CopyToContext;
import dev.trivet.sql.parser.PostgresParser.CreateIndexContext;
import dev.trivet.sql.parser.PostgresParser.CreateTableAsContext;
import dev.trivet.sql.parser.PostgresParser.CreateTableContext;
import dev.trivet.sql.parser.PostgresParser.CreateViewContext;
import dev.trivet.sql.parser.PostgresParser.DropRelationContext;
import dev.trivet.sql.parser.PostgresParser.ExplainContext;
import dev.trivet.sql.parser.PostgresParser.InsertContext;
import dev.trivet.sql.parser.PostgresParser.LegacyCopyOptionContext;
import dev.trivet.sql.parser.PostgresParser.OptionContext;
import dev.trivet.sql.parser.PostgresParser.OptionListContext;
import dev.trivet.sql.parser.PostgresParser.OptionValueContext;
import dev.trivet.sql.parser.PostgresParser.PlacementContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNamesContext;
import dev.trivet.sql.parser.PostgresParser.QueryContext;
import dev.trivet.sql.parser.PostgresParser.RenameViewContext;
import dev.trivet.sql.parser.PostgresParser.SelectStatementContext;
import dev.trivet.sql.parser.PostgresParser.SessionContext;
import dev.trivet.sql.parser.PostgresParser.StatementContext;
import dev.trivet.sql.parser.PostgresParser.StringContext;
import dev.trivet.sql.parser.PostgresParser.TruncateContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the statements that read or change tables. */
final class StatementBuilder {
  /** Options of PostgreSQL's EXPLAIN that select details, all of which Trivet always prints. */
  private static final Set<String> DETAIL_OPTIONS =
      Set.of("verbose", "costs", "settings", "buffers", "wal", "timing", "summary");

  private StatementBuilder() {}

  static Statement build(StatementContext context) {
    return switch (context) {
      case SelectStatementContext change when change.query().rowChange() != null ->
          ChangeStatementBuilder.buildRowChange(change.query());
      case AlterTableContext alter -> ChangeStatementBuilder.buildAlterTable(alter);
      case SelectStatementContext select -> new Statement.Select(buildQuery(select.query()));
      case InsertContext insert -> ChangeStatementBuilder.buildInsert(insert);
      case CreateTableContext create ->
          new Statement.CreateTable(
              SchemaStatementBuilder.buildNewName(create),
              create.ifNotExists() != null,
              create.tableElement().stream().map(TableElementBuilder::buildElement).toList(),
              TableElementBuilder.buildPlacement(create.placement()),
              SchemaStatementBuilder.buildCommitAction(create.onCommit()));
      case CreateTableAsContext create -> buildCreateTableAs(create);
      case CreateViewContext create -> buildCreateView(create, create.replace != null);
      case PostgresParser.CreateMaterializedContext create ->
          new Statement.CreateMaterializedView(
              buildCreateView(create, false),
              create.ifNotExists() != null,
              create.noData == null,
              buildEitherPlacement(create.before, create.after));
      case PostgresParser.RefreshContext refresh ->
          new Statement.RefreshView(
              getQualifiedName(refresh.qualifiedName()),
              refresh.concurrently != null,
              refresh.noData == null);
      case CreateIndexContext create ->
          new Statement.Analyze("CREATE INDEX", List.of(getQualifiedName(create.qualifiedName())));
      case PostgresParser.CreateSchemaContext create ->
          SchemaStatementBuilder.buildCreation(create);
      case PostgresParser.RenameSchemaContext rename -> SchemaStatementBuilder.buildRename(rename);
      case PostgresParser.DropSchemaContext drop -> SchemaStatementBuilder.buildDrop(drop);
      case PostgresParser.MoveRelationContext move -> SchemaStatementBuilder.buildMove(move);
      case DropRelationContext drop -> buildDrop(drop);
      case PostgresParser.UndropTableContext undrop ->
          new Statement.UndropTable(getQualifiedName(undrop.qualifiedName()));
      case PostgresParser.AlterSystemContext alter ->
          new Statement.AlterSystem(
              String.join(".", Tokens.getNameParts(alter.settingName())),
              alter.optionValue() == null ? null : getOptionValue(alter.optionValue()));
      case TruncateContext truncate ->
          new Statement.Truncate(getQualifiedNames(truncate.qualifiedNames()));
      case AnalyzeContext analyze ->
          new Statement.Analyze(
              analyze.vacuum == null ? "ANALYZE" : "VACUUM",
              getQualifiedNames(analyze.qualifiedNames()));
      case CopyFromContext copy ->
          new Statement.CopyFrom(
              getQualifiedName(copy.qualifiedName()),
              getNames(copy.nameList()),
              buildCopyOptions(copy.file, copy.copyOptions()));
      case CopyToContext copy ->
          new Statement.CopyTo(
              copy.query() != null
                  ? buildQuery(copy.query())
                  : QueryBuilder.selectColumns(copy.qualifiedName(), getNames(copy.nameList())),
              buildCopyOptions(copy.file, copy.copyOptions()));
      case ExplainContext explain -> buildExplain(explain);
      case RenameViewContext rename ->
          new Statement.RenameRelation(
              ObjectKind.VIEW,
              getQualifiedName(rename.qualifiedName()),
              rename.ifExists() != null,
              null,
              Tokens.getTruncatedName(rename.identifier()));
      case AccessContext access -> AccessStatementBuilder.build(access.accessStatement());
      default -> SessionStatementBuilder.build(((SessionContext) context).sessionStatement());
    };
  }

  static Query buildQuery(QueryContext query) {
    return new QueryBuilder().buildQuery(query);
  }

  static String getOptionValue(OptionValueContext value) {
    if (value.string() != null) {
      return StringLiterals.decode(value.string());
    }
    return value.NUMBER() != null ? value.getText() : getName(value);
  }

  private static Statement buildCreateTableAs(CreateTableAsContext create) {
    Query query = buildQuery(create.query());
    if (create.noData != null) {
      SqlExpression zero = new SqlExpression.Literal(LiteralKind.NUMBER, "0", 0);
      query = new Query(List.of(), query, List.of(), zero, null, false);
    }
    return new Statement.CreateTableAs(
        SchemaStatementBuilder.buildNewName(create),
        create.ifNotExists() != null,
        getNames(create.nameList()),
        query,
        create.noData == null,
        buildEitherPlacement(create.before, create.after),
        SchemaStatementBuilder.buildCommitAction(create.onCommit()));
  }

  private static Statement.CreateView buildCreateView(ParserRuleContext create, boolean orReplace) {
    QueryContext query = create.getRuleContext(QueryContext.class, 0);
    return new Statement.CreateView(
        SchemaStatementBuilder.buildNewName(create),
        orReplace,
        getNames(create.getRuleContext(PostgresParser.NameListContext.class, 0)),
        buildQuery(query),
        Tokens.getSourceText(query),
        query.getStart().getStartIndex());
  }

  private static Statement.Placement buildEitherPlacement(
      PlacementContext before, PlacementContext after) {
    if (before.getChildCount() > 0 && after.getChildCount() > 0) {
      throw Tokens.createSyntaxError(after.getStart());
    }
    return TableElementBuilder.buildPlacement(before.getChildCount() > 0 ? before : after);
  }

  private static Statement buildDrop(DropRelationContext drop) {
    List<QualifiedName> names = getQualifiedNames(drop.qualifiedNames());
    return new Statement.DropRelations(
        AccessStatementBuilder.parseKind(drop, drop.kind),
        names,
        drop.ifExists() != null,
        drop.cascade != null);
  }

  static List<QualifiedName> getQualifiedNames(@Nullable QualifiedNamesContext names) {
    return names == null
        ? List.of()
        : names.qualifiedName().stream().map(Tokens::getQualifiedName).toList();
  }

  private static Map<String, String> buildCopyOptions(
      @Nullable StringContext file, CopyOptionsContext context) {
    if (file != null) {
      throw SqlException.unsupported(
          "COPY with a file on the server (use \\copy or trivet load)", getPosition(file));
    }
    Map<String, String> options = buildOptions(context.optionList());
    for (LegacyCopyOptionContext option : context.legacyCopyOption()) {
      if (option.format != null) {
        addOption(options, "format", Tokens.getKeyword(option.format), option);
      } else if (Tokens.getKeyword(option.getStart()).equals("force")) {
        String name =
            (option.not == null ? "force_" : "force_not_") + Tokens.getKeyword(option.name);
        List<String> columns = getNames(option.identifier());
        addOption(options, name, columns.isEmpty() ? "*" : String.join(",", columns), option);
      } else {
        String value = option.string() == null ? "true" : StringLiterals.decode(option.string());
        addOption(options, Tokens.getKeyword(option.name), value, option);
      }
    }
    return options;
  }

  private static Map<String, String> buildOptions(@Nullable OptionListContext list) {
    Map<String, String> options = new LinkedHashMap<>();
    for (OptionContext option : list == null ? List.<OptionContext>of() : list.option()) {
      String value = option.star == null ? "true" : "*";
      if (option.optionValue() != null) {
        value = getOptionValue(option.optionValue());
      } else if (option.nameList() != null) {
        value = String.join(",", getNames(option.nameList()));
      }
      addOption(options, getName(option.label()), value, option);
    }
    return options;
  }

  private static void addOption(
      Map<String, String> options, String name, String value, ParserRuleContext option) {
    if (options.put(name, value) != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "conflicting or redundant options", getPosition(option));
    }
  }

  private static Statement buildExplain(ExplainContext explain) {
    int position = getPosition(explain);
    Map<String, String> options = buildOptions(explain.optionList());
    for (String name : options.keySet()) {
      if (!name.equals("analyze") && !name.equals("format") && !DETAIL_OPTIONS.contains(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "unrecognized EXPLAIN option \"" + name + "\"", position);
      }
    }
    String format = options.getOrDefault("format", "text").toUpperCase(Locale.ROOT);
    if (!format.equals("TEXT") && !format.equals("JSON")) {
      throw SqlException.unsupported("EXPLAIN format " + format, position);
    }
    boolean analyze =
        switch (options.getOrDefault("analyze", "false").toLowerCase(Locale.ROOT)) {
          case "true", "on", "1" -> true;
          case "false", "off", "0" -> explain.analyze != null;
          default ->
              throw new SqlException(
                  SqlState.SYNTAX_ERROR, "analyze requires a Boolean value", position);
        };
    StatementContext target = explain.statement();
    if (!(target instanceof SelectStatementContext
        || target instanceof InsertContext
        || target instanceof CreateTableAsContext)) {
      throw SqlException.unsupported("EXPLAIN of this statement", getPosition(target));
    }
    return new Statement.Explain(build(target), analyze, format.equals("JSON"));
  }
}
