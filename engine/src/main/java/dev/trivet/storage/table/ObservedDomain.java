package dev.trivet.storage.table;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.encoding.DictionaryBuilder;
import dev.trivet.columnar.encoding.LongRange;
import dev.trivet.columnar.encoding.StringChunk;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The exact domain of some rows of one column. Answers depend on it, so workers compute it from the
 * rows that they seal, and no writer's claim enters it.
 *
 * @param hasValues false if all rows are NULL; the range of {@code domain} is then a placeholder
 */
public record ObservedDomain(Domain domain, boolean hasValues) {
  public static final ObservedDomain UNKNOWN = new ObservedDomain(Domain.ANY, true);

  /** Returns the domain of no rows. */
  public static ObservedDomain createEmpty(DataType type) {
    Domain domain =
        type.isOrderedLong()
            ? Domain.ofRange(false, 0, 0)
            : type.isLong() ? Domain.ANY.withNullable(false) : Domain.ofValues(false, List.of());
    return new ObservedDomain(domain, false);
  }

  public static ObservedDomain compute(DataType type, Vector vector, int rowCount) {
    return switch (vector) {
      case LongVector longs ->
          create(
              type,
              longs,
              rowCount,
              () -> type.isOrderedLong() ? findRange(longs, rowCount) : Domain.ANY);
      case ByteStringVector strings -> compute(type, StringChunk.analyzeStrings(strings, rowCount));
    };
  }

  public static ObservedDomain compute(DataType type, StringChunk chunk) {
    return create(type, chunk.rows(), chunk.rowCount(), () -> findValues(chunk));
  }

  private static ObservedDomain create(
      DataType type, Vector vector, int rowCount, Supplier<Domain> findDomain) {
    int nullCount = countNulls(vector.nulls(), rowCount);
    if (nullCount == rowCount) {
      return new ObservedDomain(createEmpty(type).domain.withNullable(nullCount > 0), false);
    }
    Domain domain = findDomain.get();
    if (type.equals(DataType.NUMERIC)) {
      domain = domain.withDigits(findDigits(vector, rowCount));
    }
    return new ObservedDomain(domain.withNullable(nullCount > 0), true);
  }

  /** Returns the union for each column. An empty list stands for no rows. */
  public static List<ObservedDomain> mergeColumns(
      List<ObservedDomain> left, List<ObservedDomain> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return IntStream.range(0, left.size())
        .mapToObj(column -> left.get(column).merge(right.get(column)))
        .toList();
  }

  public ObservedDomain merge(ObservedDomain other) {
    if (hasValues && other.hasValues) {
      return new ObservedDomain(domain.union(other.domain), true);
    }
    ObservedDomain kept = hasValues ? this : other;
    boolean nullable = domain.nullable() || other.domain.nullable();
    return new ObservedDomain(kept.domain.withNullable(nullable), kept.hasValues);
  }

  private static int countNulls(boolean @Nullable [] nulls, int rowCount) {
    int nullCount = 0;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nullCount += nulls[row] ? 1 : 0;
    }
    return nullCount;
  }

  private static Domain findRange(LongVector longs, int rowCount) {
    LongRange range = LongRange.compute(longs.values(), longs.nulls(), 0, rowCount);
    return Domain.ofRange(false, range.minimum(), range.maximum());
  }

  private static Domain.Digits findDigits(Vector numerics, int rowCount) {
    int integerDigits = 0;
    int minScale = Integer.MAX_VALUE;
    int maxScale = 0;
    for (int row = 0; row < rowCount; row++) {
      if (!numerics.isNull(row)) {
        BigDecimal value = Decimals.read(DataType.NUMERIC, numerics, row);
        integerDigits = Math.max(integerDigits, value.precision() - value.scale());
        minScale = Math.min(minScale, value.scale());
        maxScale = Math.max(maxScale, value.scale());
      }
    }
    return new Domain.Digits(integerDigits, minScale, maxScale);
  }

  private static Domain findValues(StringChunk chunk) {
    DictionaryVector coded =
        DictionaryBuilder.encodeStrings(
            chunk.values(), chunk.valueCount(), Domain.MAX_VALUE_COUNT, Domain.MAX_VALUE_BYTES);
    if (coded == null) {
      return Domain.ofPattern(false, chunk.pattern());
    }
    Dictionary dictionary = coded.dictionary();
    return Domain.ofValues(
        false,
        IntStream.range(0, dictionary.size())
            .mapToObj(code -> new Bytes(dictionary.entries().copyValue(code)))
            .sorted()
            .toList());
  }
}
