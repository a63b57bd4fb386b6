package dev.trivet.columnar.encoding;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A page without entropy coding, for the buffer cache: any row can be read without the others and
 * without the chunk's header. A page borrows its decoder's strings until {@link #detachStrings},
 * and is immutable afterwards.
 */
public final class PackedPage {
  private static final int OVERHEAD_BYTES = 32;
  private static final int STRINGS_OVERHEAD_BYTES = 96;

  /** A pattern's layout with the tables that expand one word. */
  private static final int LAYOUT_BYTES = 20 << 10;

  private record Strings(BytesVector vector, int count) {
    long getCopyBytes() {
      PackedStrings packed = vector.getPacked();
      return STRINGS_OVERHEAD_BYTES
          + (long) count * (Integer.BYTES + (vector.nulls() == null ? 0 : 1))
          + (packed != null ? (long) count * Long.BYTES * packed.words().length + LAYOUT_BYTES : 0)
          + vector.offsets()[count];
    }

    Strings copyArrays() {
      PackedStrings packed = vector.getPacked();
      boolean[] nulls = vector.nulls();
      var copy =
          new BytesVector(
              Arrays.copyOf(vector.data(), vector.offsets()[count]),
              Arrays.copyOf(vector.offsets(), count + 1),
              nulls == null ? null : Arrays.copyOf(nulls, count),
              packed != null ? packed.copyWords() : null);
      return new Strings(copy, count);
    }
  }

  /** The longs or dictionary codes of the rows, or of the runs; null for flat strings. */
  private final @Nullable PackedLongs values;

  private final @Nullable PackedLongs runLengths;
  private final @Nullable Dictionary dictionary;
  private final @Nullable Strings flatStrings;
  private final @Nullable PackedWords stringWords;

  private PackedPage(
      @Nullable PackedLongs values,
      @Nullable PackedLongs runLengths,
      @Nullable Dictionary dictionary,
      @Nullable Strings flatStrings,
      @Nullable PackedWords stringWords) {
    this.stringWords = stringWords;
    this.values = values;
    this.runLengths = runLengths;
    this.dictionary = dictionary;
    this.flatStrings = flatStrings;
  }

  /** Overwrites the longs or codes of {@code rows}, which are multiples of {@code divisor}. */
  static PackedPage packRows(Vector rows, int rowCount, long divisor) {
    return packVector(rows, rowCount, divisor, null);
  }

  /** Like {@link #packRows}, for a page of runs. */
  static PackedPage packRuns(PageRuns runs, long divisor) {
    PackedLongs lengths = new PackedLongs(new LongVector(runs.lengths(), null), runs.count(), 1);
    return packVector(runs.values(), runs.count(), divisor, lengths);
  }

  /** Returns the size without the dictionary, which the pages of a chunk share. */
  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (values == null ? 0 : values.getRetainedBytes())
        + (runLengths == null ? 0 : runLengths.getRetainedBytes())
        + (stringWords == null ? 0 : stringWords.getRetainedBytes())
        + (flatStrings == null ? 0 : flatStrings.getCopyBytes());
  }

  public long getDictionaryBytes() {
    if (stringWords != null) {
      return stringWords.pattern().getRetainedBytes();
    }
    return dictionary == null ? 0 : getEntries(dictionary).getCopyBytes();
  }

  /**
   * Returns a page that shares no array with a decoder or a statement. It uses the dictionary of
   * {@code sibling}, a detached page of the same chunk, if there is one.
   */
  public PackedPage detachStrings(@Nullable PackedPage sibling) {
    if (dictionary == null) {
      return flatStrings == null
          ? this
          : new PackedPage(null, null, null, flatStrings.copyArrays(), null);
    }
    Dictionary detached =
        sibling == null
            ? new Dictionary(getEntries(dictionary).copyArrays().vector, dictionary.size())
            : sibling.dictionary;
    return new PackedPage(values, runLengths, detached, null, null);
  }

  /** Loads the objects that lead to the values into the CPU cache, and returns an arbitrary sum. */
  public int prefetchHeaders() {
    return (values == null ? 0 : values.prefetchHeader())
        + (runLengths == null ? 0 : runLengths.prefetchHeader());
  }

  /** Returns the page as runs in the two buffers, or null unless it is stored so. */
  public @Nullable PageRuns readRuns(PageBuffer valueBuffer, PageBuffer lengthBuffer) {
    if (runLengths == null) {
      return null;
    }
    PageRows runs = PageRows.ofAll(runLengths.getCount());
    long[] lengths = runLengths.unpackRows(runs, lengthBuffer).values();
    return new PageRuns(runs.rowCount(), readRows(runs, valueBuffer), lengths);
  }

  /** Returns {@code rows} of a page that is not stored as runs. */
  public Vector readRows(PageRows rows, PageBuffer buffer) {
    if (stringWords != null) {
      return stringWords.unpackRows(rows, buffer);
    }
    return flatStrings != null
        ? flatStrings.vector
        : ChunkDecoder.applyDictionary(requireNonNull(values).unpackRows(rows, buffer), dictionary);
  }

  private static PackedPage packVector(
      Vector vector, int count, long divisor, @Nullable PackedLongs runLengths) {
    return switch (vector) {
      case LongVector longs ->
          new PackedPage(new PackedLongs(longs, count, divisor), runLengths, null, null, null);
      case DictionaryVector coded -> {
        var codes = new PackedLongs(new LongVector(coded.codes(), coded.nulls()), count, divisor);
        yield new PackedPage(codes, runLengths, coded.dictionary(), null, null);
      }
      case BytesVector flat when flat.getPacked() != null ->
          new PackedPage(
              null,
              runLengths,
              null,
              null,
              PackedWords.packStrings(requireNonNull(flat.getPacked()), flat.nulls()));
      case BytesVector flat ->
          new PackedPage(null, runLengths, null, new Strings(flat, count), null);
    };
  }

  private static Strings getEntries(Dictionary dictionary) {
    return new Strings(dictionary.entries(), dictionary.size());
  }
}
