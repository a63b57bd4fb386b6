package dev.trivet.sql.parser;

import dev.trivet.sql.Identifiers;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.TablePrimaryContext;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Rewrites the text of a view for its renamed relations. */
public final class TableReferences {
  private TableReferences() {}

  /**
   * Replaces the table names at the positions of {@code newNames}, each a schema and a name. The
   * old name stays as an alias, for the columns.
   */
  public static String renameTables(String text, Map<Integer, List<String>> newNames) {
    StringBuilder result = new StringBuilder(text);
    List<ParseTree> names =
        List.copyOf(
            Trees.findAllRuleNodes(SqlParser.parseTree(text), PostgresParser.RULE_qualifiedName));
    for (ParseTree node : names.reversed()) {
      QualifiedNameContext name = (QualifiedNameContext) node;
      List<String> newName = newNames.get(Tokens.getPosition(name));
      if (newName != null) {
        boolean needsAlias =
            name.getParent() instanceof TablePrimaryContext table && table.identifier() == null;
        int start = text.offsetByCodePoints(0, name.getStart().getStartIndex());
        result.replace(
            text.charAt(start - 1) == ' ' ? start - 1 : start,
            text.offsetByCodePoints(0, name.getStop().getStopIndex() + 1),
            " %s.%s%s"
                .formatted(
                    Identifiers.delimitName(newName.getFirst()),
                    Identifiers.delimitName(newName.getLast()),
                    needsAlias ? " AS " + name.getStop().getText() : ""));
      }
    }
    return result.toString();
  }
}
