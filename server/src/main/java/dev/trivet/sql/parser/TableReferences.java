package dev.trivet.sql.parser;

import dev.trivet.sql.Identifiers;
import dev.trivet.sql.parser.PostgresParser.ColumnNameContext;
import dev.trivet.sql.parser.PostgresParser.CommonTableContext;
import dev.trivet.sql.parser.PostgresParser.NameListContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.StringContext;
import dev.trivet.sql.parser.PostgresParser.TablePrimaryContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Rewrites the names of relations and their column aliases in the text of a view. */
public final class TableReferences {
  /**
   * The name that replaces one reference to a relation.
   *
   * @param columnPositions those of the column names and stars that the reference qualifies
   * @param columnNames the only columns that the reference is to have; empty for all
   */
  public record Replacement(
      String schema, String name, Set<Integer> columnPositions, List<String> columnNames) {}

  /** Replaces the code points before {@code endIndex}. */
  private record Edit(int endIndex, String text) {}

  private final String text;
  private final List<ParseTree> nodes;
  private final NavigableMap<Integer, Edit> editsByStartIndex = new TreeMap<>();
  private int aliasCount;

  private TableReferences(String text) {
    this.text = text;
    nodes = Trees.getDescendants(SqlParser.parseTree(text));
  }

  /** Replaces the relation names at the positions that are the keys of {@code replacements}. */
  public static String replaceNames(String text, Map<Integer, Replacement> replacements) {
    if (replacements.isEmpty()) {
      return text;
    }
    TableReferences references = new TableReferences(text);
    for (QualifiedNameContext name : references.listNodes(QualifiedNameContext.class)) {
      Replacement replacement = replacements.get(Tokens.getPosition(name));
      if (replacement != null) {
        references.replaceName(name, replacement);
      }
    }
    for (StringContext string : references.listNodes(StringContext.class)) {
      Replacement replacement = replacements.get(Tokens.getPosition(string.getParent()));
      if (replacement != null) {
        references.replaceRegclassLiteral(string, replacement);
      }
    }
    return references.applyEdits();
  }

  /** Returns whether a FROM item or CTE in {@code text} has a list of column aliases. */
  public static boolean hasColumnAliases(String text) {
    return new TableReferences(text)
        .listNodes(NameListContext.class).stream()
            .map(NameListContext::getParent)
            .anyMatch(
                parent ->
                    parent instanceof TablePrimaryContext || parent instanceof CommonTableContext);
  }

  /**
   * Removes column aliases. {@code indexesByPosition} has the indexes to remove from the list that
   * follows the table alias at each position.
   */
  public static String removeColumnAliases(
      String text, Map<Integer, Set<Integer>> indexesByPosition) {
    TableReferences references = new TableReferences(text);
    for (TablePrimaryContext table : references.listNodes(TablePrimaryContext.class)) {
      NameListContext aliases = table.nameList();
      Set<Integer> indexes =
          aliases == null ? null : indexesByPosition.get(Tokens.getPosition(table.identifier()));
      if (aliases != null && indexes != null) {
        String remaining =
            IntStream.range(0, aliases.identifier().size())
                .filter(index -> !indexes.contains(index))
                .mapToObj(index -> Tokens.getSourceText(aliases.identifier(index)))
                .collect(Collectors.joining(", "));
        references.editsByStartIndex.put(
            aliases.getStart().getStartIndex(),
            new Edit(
                aliases.getStop().getStopIndex() + 1,
                remaining.isEmpty() ? " " : "(" + remaining + ")"));
      }
    }
    return references.applyEdits();
  }

  private void replaceRegclassLiteral(StringContext string, Replacement replacement) {
    String name = Identifiers.quoteName(replacement.schema, replacement.name);
    editsByStartIndex.put(
        string.getStart().getStartIndex(),
        new Edit(string.getStop().getStopIndex() + 1, "'" + name.replace("'", "''") + "'"));
  }

  private void replaceName(QualifiedNameContext name, Replacement replacement) {
    String newText = Identifiers.quoteName(replacement.schema, replacement.name);
    Token start = name.getStart();
    boolean selectsColumns = !replacement.columnNames.isEmpty();
    if (selectsColumns) {
      // This also replaces a preceding ONLY or TABLE.
      start = name.getParent().getStart();
      newText =
          "SELECT %s FROM %s"
              .formatted(
                  replacement.columnNames.stream()
                      .map(Identifiers::quoteName)
                      .collect(Collectors.joining(", ")),
                  newText);
    }
    if (name.getParent() instanceof TablePrimaryContext table) {
      if (selectsColumns) {
        newText = "(" + newText + removeSampleClause(table) + ")";
      }
      if (table.identifier() == null) {
        String alias = chooseAlias(Tokens.getNameParts(name).getLast());
        replaceQualifiers(replacement.columnPositions, alias);
        if (selectsColumns || !alias.equals(replacement.name)) {
          newText += " AS " + Identifiers.quoteName(alias);
        }
      }
    }
    editsByStartIndex.put(
        start.getStartIndex(), new Edit(name.getStop().getStopIndex() + 1, newText));
  }

  /** Returns the removed text after a space, or the empty string if there is no such clause. */
  private String removeSampleClause(TablePrimaryContext table) {
    if (table.sampleClause() == null) {
      return "";
    }
    int startIndex = table.sampleClause().getStart().getStartIndex();
    int endIndex = table.sampleClause().getStop().getStopIndex() + 1;
    editsByStartIndex.put(startIndex, new Edit(endIndex, ""));
    return " "
        + text.substring(
            text.offsetByCodePoints(0, startIndex), text.offsetByCodePoints(0, endIndex));
  }

  /** Returns {@code oldName}, or an unused name if several FROM items have that one. */
  private String chooseAlias(String oldName) {
    if (listNodes(TablePrimaryContext.class).stream()
            .filter(table -> hasName(table, oldName))
            .count()
        == 1) {
      return oldName;
    }
    String alias;
    do {
      alias = "relation_" + ++aliasCount;
    } while (text.toLowerCase(Locale.ROOT).contains(alias));
    return alias;
  }

  private static boolean hasName(TablePrimaryContext table, String name) {
    return table.identifier() != null
        ? Tokens.getName(table.identifier()).equals(name)
        : table.qualifiedName() != null
            && Tokens.getNameParts(table.qualifiedName()).getLast().equals(name);
  }

  private void replaceQualifiers(Set<Integer> positions, String alias) {
    for (ColumnNameContext column : listNodes(ColumnNameContext.class)) {
      if (positions.contains(Tokens.getPosition(column))) {
        editsByStartIndex.put(
            column.getStart().getStartIndex(),
            new Edit(column.getStop().getStartIndex(), Identifiers.quoteName(alias) + "."));
      }
    }
  }

  private String applyEdits() {
    StringBuilder result = new StringBuilder(text);
    editsByStartIndex
        .descendingMap()
        .forEach(
            (startIndex, edit) -> {
              int start = text.offsetByCodePoints(0, startIndex);
              result.replace(start, text.offsetByCodePoints(0, edit.endIndex), edit.text);
              separateWords(result, start + edit.text.length());
              separateWords(result, start);
            });
    return result.toString();
  }

  /** A quoted name needs no space beside a keyword, but its replacement may. */
  private static void separateWords(StringBuilder sql, int index) {
    if (index > 0
        && index < sql.length()
        && Character.isJavaIdentifierPart(sql.charAt(index - 1))
        && Character.isJavaIdentifierPart(sql.charAt(index))) {
      sql.insert(index, ' ');
    }
  }

  private <T> List<T> listNodes(Class<T> type) {
    return nodes.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
