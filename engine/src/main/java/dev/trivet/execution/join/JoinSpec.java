package dev.trivet.execution.join;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What all builders and operators of one join derive from its plan node. Immutable. */
public final class JoinSpec {
  /** The width of a hashed key code. */
  static final int HASH_BITS = 32;

  private static final int MAX_EXACT_BITS = 61;

  final Join join;
  final List<Column> probeColumns;
  final List<DataType> keyTypes;
  final int[] probeKeyIndexes;
  final int[] buildKeyIndexes;
  final List<Domain> keyDomains;

  /** Whether a key code is the key's own bits. Otherwise it is a hash, and matches are verified. */
  final boolean hasExactCodes;

  /** The code of a build row that can match nothing, and is kept only to be emitted unmatched. */
  final long unmatchableCode;

  final long codeMask;

  /** The build columns that the table stores. */
  final List<Column> payloadColumns;

  final int[] payloadIndexes;
  final RowLayout buildLayout;
  final RowLayout probeLayout;

  public JoinSpec(Join join, List<Field> probeFields, List<Field> buildFields) {
    this.join = join;
    probeColumns = join.left().outputs();
    List<Column> buildColumns = join.right().outputs();
    List<Column> buildKeys = join.keys().stream().map(JoinKey::right).toList();
    keyTypes = Column.getTypes(buildKeys);
    probeKeyIndexes =
        Column.findIndexes(join.keys().stream().map(JoinKey::left).toList(), probeColumns);
    buildKeyIndexes = Column.findIndexes(buildKeys, buildColumns);
    List<Field> keyFields = Arrays.stream(buildKeyIndexes).mapToObj(buildFields::get).toList();
    keyDomains = keyFields.stream().map(Field::domain).toList();

    int keyBits = keyDomains.stream().mapToInt(JoinSpec::getRangeBits).sum();
    hasExactCodes =
        keyBits <= MAX_EXACT_BITS
            && keyTypes.stream().allMatch(DataType::isOrderedLong)
            && join.keys().stream().noneMatch(JoinKey::nullSafe);
    int codeBits = hasExactCodes ? keyBits : HASH_BITS;
    unmatchableCode = 1L << codeBits;
    codeMask = unmatchableCode * 2 - 1;

    Set<Column> needed = new HashSet<>(join.outputs());
    needed.addAll(Expressions.findColumns(join.residual()));
    if (!hasExactCodes) {
      needed.addAll(buildKeys);
    }
    payloadColumns = buildColumns.stream().filter(needed::contains).distinct().toList();
    payloadIndexes = Column.findIndexes(payloadColumns, buildColumns);
    buildLayout =
        new RowLayout(
            Arrays.stream(payloadIndexes).mapToObj(buildFields::get).toList(), codeBits + 1);
    probeLayout = new RowLayout(probeFields);
  }

  static int getRangeBits(Domain domain) {
    return Long.SIZE - Long.numberOfLeadingZeros(domain.maximum() - domain.minimum());
  }
}
