package dev.trivet.expression.kernel;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.NullMasks;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.columnar.VectorGatherer;
import dev.trivet.io.Futures;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a function of one byte string column once per dictionary entry instead of once per row.
 * It falls back to the rows if an entry raises an error, because no row may use that entry.
 */
public final class DictionaryEvaluator implements CompiledExpression {
  private final int columnIndex;
  private final DataType type;
  private final CompiledExpression function;
  private final ResultBuffer buffer = new ResultBuffer();
  private final NullMasks nullMasks = new NullMasks();
  private final VectorGatherer gatherer = new VectorGatherer();
  private @Nullable Dictionary dictionary;
  private long rowsUntilCaching;

  /** The result for each entry, and last for NULL. */
  private @Nullable Vector entryResults;

  /** {@code function} reads batches of one column. */
  public DictionaryEvaluator(int columnIndex, DataType type, CompiledExpression function) {
    this.columnIndex = columnIndex;
    this.type = type;
    this.function = function;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Vector column = batch.getColumn(columnIndex);
    if (column instanceof DictionaryVector coded) {
      Vector results = findEntryResults(coded.dictionary(), rowCount);
      if (results != null) {
        return gatherer.gather(results, getEntryIndexes(coded, rowCount), rowCount);
      }
    }
    return function.evaluate(new Batch(rowCount, column));
  }

  /** Evaluates the entries once the rows have cost as much, which at most doubles the work. */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  private @Nullable Vector findEntryResults(Dictionary current, int rowCount) {
    if (current != dictionary) {
      dictionary = current;
      entryResults = null;
      rowsUntilCaching =
          current.size() < BufferLimits.getCurrent().rowCount() ? current.size() : Long.MAX_VALUE;
    }
    rowsUntilCaching -= rowCount;
    if (entryResults == null && rowsUntilCaching <= 0) {
      try {
        entryResults = evaluateEntries(current);
      } catch (TrivetException _) {
        Futures.checkInterrupted();
        rowsUntilCaching = Long.MAX_VALUE;
      }
    }
    return entryResults;
  }

  private Vector evaluateEntries(Dictionary current) {
    int count = current.size() + 1;
    BytesVectorBuilder entries = new BytesVectorBuilder();
    for (int index = 0; index < current.size(); index++) {
      // An empty entry that stands in for NULL is used by no row, and is not a valid number.
      if (type.isString() || current.entries().getEnd(index) > current.entries().getStart(index)) {
        entries.appendRow(current.entries(), index);
      } else {
        entries.appendNull();
      }
    }
    entries.appendNull();
    Vector results = function.evaluate(new Batch(count, entries.build()));
    VectorBuilder copy =
        results instanceof LongVector ? new LongVectorBuilder() : new BytesVectorBuilder();
    copy.appendRange(results, 0, count);
    Vector owned = copy.build();
    if (owned instanceof BytesVector flat) {
      BytesVector values = new BytesVector(flat.data(), flat.offsets(), null);
      return new DictionaryVector(
          LongStream.range(0, count).toArray(), new Dictionary(values, count), flat.nulls());
    }
    return owned;
  }

  private int[] getEntryIndexes(DictionaryVector coded, int rowCount) {
    int[] indexes = buffer.getRows(rowCount);
    long[] codes = coded.codes();
    boolean[] nulls = coded.nulls();
    if (nulls != null) {
      codes = nullMasks.replaceNulls(codes, nulls, coded.dictionary().size(), rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = (int) codes[row];
    }
    return indexes;
  }
}
