package dev.trivet.execution.join;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinIndex;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What all builders and operators of one join derive from its plan node. */
public final class JoinSpec {
  /** A hashed key that is compared as bytes: its probe column, and its string in a build row. */
  record StringKey(int probeIndex, int stringIndex) {}

  final Join join;
  final List<Column> probeColumns;
  final int[] probeKeyIndexes;
  final int[] buildKeyIndexes;
  final KeyFormat keyFormat;
  final List<StringKey> stringKeys = new ArrayList<>();

  /** The equalities of the other hashed keys, and the residual condition. */
  final Expression condition;

  final boolean hasCondition;
  final ColumnSources conditionSources;
  final ColumnSources outputSources;

  /** Whether a {@link LookupProber} can join with a table of unique codes. */
  final boolean allowsLookup;

  /** Whether the output depends only on which codes the build side has. */
  final boolean ignoresDuplicates;

  /** The code of a build row that can match nothing, and is kept only to be emitted unmatched. */
  final long unmatchableCode;

  final long codeMask;

  /** The build columns that the table stores, the hashed keys first. */
  final List<Column> payloadColumns;

  final int[] payloadIndexes;

  /** Each payload column's index among a row's strings, or -1 if it is packed. */
  final int[] stringIndexes;

  final RowLayout buildLayout;
  final RowLayout probeLayout;

  /** The words of a table's row, which include the reference to its strings. */
  final int wordCount;

  /** A way to store the build rows. */
  private record RowFormat(KeyFormat keys, List<Column> columns, RowLayout layout) {
    int getWordCount() {
      int count = layout.getWordCount();
      boolean fitsReference = layout.getWordBits(count - 1) <= StringPages.REFERENCE_SHIFT;
      return layout.getStringCount() == 0 || fitsReference ? count : count + 1;
    }
  }

  public JoinSpec(Join join, List<Field> probeFields, List<Field> buildFields) {
    this.join = join;
    probeColumns = join.left().outputs();
    List<Column> buildColumns = join.right().outputs();
    probeKeyIndexes =
        Column.findIndexes(join.keys().stream().map(JoinKey::left).toList(), probeColumns);
    buildKeyIndexes =
        Column.findIndexes(join.keys().stream().map(JoinKey::right).toList(), buildColumns);
    RowFormat format = chooseFormat(join, buildFields, selectFields(buildFields, buildKeyIndexes));
    keyFormat = format.keys;
    unmatchableCode = 1L << keyFormat.codeBits;
    codeMask = unmatchableCode * 2 - 1;
    payloadColumns = format.columns;
    payloadIndexes = Column.findIndexes(payloadColumns, buildColumns);
    buildLayout = format.layout;
    wordCount = format.getWordCount();
    probeLayout = new RowLayout(probeFields);
    stringIndexes = new int[payloadIndexes.length];
    for (int i = 0, stringCount = 0; i < payloadIndexes.length; i++) {
      stringIndexes[i] =
          RowLayout.isPacked(buildFields.get(payloadIndexes[i])) ? -1 : stringCount++;
    }
    List<Expression> conjuncts = new ArrayList<>();
    for (int keyIndex : keyFormat.hashedKeys) {
      JoinKey key = join.keys().get(keyIndex);
      int stringIndex = stringIndexes[payloadColumns.indexOf(key.right())];
      if (stringIndex >= 0 && KeyFormat.isPhysicalEquality(key)) {
        stringKeys.add(new StringKey(probeKeyIndexes[keyIndex], stringIndex));
      } else {
        String function = key.nullSafe() ? "is_not_distinct_from" : "=";
        conjuncts.add(new Call(function, List.of(key.left(), key.right()), DataType.BOOLEAN));
      }
    }
    conjuncts.addAll(Expressions.splitConjuncts(join.residual()));
    condition = Expressions.combineConjuncts(conjuncts);
    hasCondition = !conjuncts.isEmpty();
    conditionSources =
        new ColumnSources(
            List.copyOf(Expressions.findColumns(condition)), probeColumns, payloadColumns);
    outputSources = new ColumnSources(join.outputs(), probeColumns, payloadColumns);
    JoinType type = join.type();
    allowsLookup =
        buildLayout.getStringCount() == 0
            && !type.tracksRightMatches()
            && !(hasCondition && type.keepsUnmatchedLeft());
    ignoresDuplicates = needsOneMatch() && !hasCondition && stringKeys.isEmpty();
  }

  /** Returns whether a probe row's first match decides its output. */
  boolean needsOneMatch() {
    JoinType type = join.type();
    return type == JoinType.SEMI || type == JoinType.ANTI || type == JoinType.MARK;
  }

  /**
   * Returns the index of the bit with which a {@link WordFinder} marks a match. It is that of
   * {@link #unmatchableCode}, which no row has if {@link #allowsLookup}.
   */
  int getMatchBit() {
    return keyFormat.codeBits;
  }

  /** Returns the most memory that a build row takes without its strings. */
  int getFixedRowBytes() {
    return wordCount * Long.BYTES
        + JoinTable.DIRECTORY_BYTES_PER_ROW
        + getMatchFlagBytes()
        + getIndexBytes();
  }

  /** Returns the memory per build row of all indexes, while the last one is built. */
  private int getIndexBytes() {
    int indexCount = join.indexes().size();
    return indexCount == 0 ? 0 : indexCount * JoinIndex.BYTES_PER_ROW + IndexPoints.BYTES_PER_ROW;
  }

  /** Returns the memory per build row that records whether it has matched. */
  int getMatchFlagBytes() {
    return join.type().tracksRightMatches() ? 1 : 0;
  }

  /** Returns a size up to which a table's row indexes cannot overflow: at least 24 GB. */
  long getMaxTableBytes() {
    return (long) JoinTable.MAX_ROW_COUNT * getFixedRowBytes();
  }

  private static RowFormat chooseFormat(Join join, List<Field> buildFields, List<Field> keyFields) {
    boolean[] temporalFlags = TemporalKeys.flagKeys(join);
    RowFormat wide =
        createFormat(
            join,
            buildFields,
            new KeyFormat(join.keys(), keyFields, temporalFlags, KeyFormat.MAX_CODE_BITS));
    if (wide.keys.hashedKeys.length == 0 || wide.layout.getStringCount() > 0) {
      return wide;
    }
    RowFormat narrow =
        createFormat(
            join,
            buildFields,
            new KeyFormat(join.keys(), keyFields, temporalFlags, KeyFormat.SHORT_CODE_BITS));
    return narrow.getWordCount() < wide.getWordCount() ? narrow : wide;
  }

  private static RowFormat createFormat(Join join, List<Field> buildFields, KeyFormat keys) {
    Set<Column> needed = new HashSet<>(join.outputs());
    needed.addAll(Expressions.findColumns(join.residual()));
    List<Column> buildColumns = join.right().outputs();
    List<Column> columns =
        Stream.concat(
                Arrays.stream(keys.hashedKeys).mapToObj(key -> join.keys().get(key).right()),
                buildColumns.stream().filter(needed::contains))
            .distinct()
            .toList();
    List<Field> fields = selectFields(buildFields, Column.findIndexes(columns, buildColumns));
    return new RowFormat(keys, columns, new RowLayout(fields, keys.codeBits + 1));
  }

  private static List<Field> selectFields(List<Field> fields, int[] indexes) {
    return Arrays.stream(indexes).mapToObj(fields::get).toList();
  }
}
