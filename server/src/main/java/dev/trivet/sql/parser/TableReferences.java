package dev.trivet.sql.parser;

import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.TablePrimaryContext;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Rewrites the text of a view for a renamed table. */
public final class TableReferences {
  private TableReferences() {}

  /** Removes what precedes {@code tableName} in the names of its columns, and in its stars. */
  public static String removeColumnSchemas(String text, String tableName) {
    StringBuilder result = new StringBuilder(text);
    for (ParseTree node : Trees.getDescendants(SqlParser.parseTree(text)).reversed()) {
      if (!(node instanceof PostgresParser.ColumnNameContext column)) {
        continue;
      }
      int tableIndex = column.label().size() - (column.star == null ? 2 : 1);
      if (tableIndex >= 0 && Tokens.getName(column.label(tableIndex)).equals(tableName)) {
        result.delete(
            text.offsetByCodePoints(0, column.getStart().getStartIndex()),
            text.offsetByCodePoints(0, column.label(tableIndex).getStart().getStartIndex()));
      }
    }
    return result.toString();
  }

  /**
   * Replaces the table names at the positions of {@code newNames}. The old name stays as an alias,
   * for the columns.
   */
  public static String renameTables(String text, Map<Integer, String> newNames) {
    StringBuilder result = new StringBuilder(text);
    List<ParseTree> names =
        List.copyOf(
            Trees.findAllRuleNodes(SqlParser.parseTree(text), PostgresParser.RULE_qualifiedName));
    for (ParseTree node : names.reversed()) {
      QualifiedNameContext name = (QualifiedNameContext) node;
      String newName = newNames.get(Tokens.getPosition(name));
      if (newName != null) {
        boolean needsAlias =
            name.getParent() instanceof TablePrimaryContext table && table.identifier() == null;
        int start = text.offsetByCodePoints(0, name.getStart().getStartIndex());
        result.replace(
            text.charAt(start - 1) == ' ' ? start - 1 : start,
            text.offsetByCodePoints(0, name.getStop().getStopIndex() + 1),
            " public.\"%s\"%s"
                .formatted(
                    newName.replace("\"", "\"\""),
                    needsAlias ? " AS " + name.getStop().getText() : ""));
      }
    }
    return result.toString();
  }
}
