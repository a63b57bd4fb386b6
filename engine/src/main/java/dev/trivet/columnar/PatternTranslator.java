package dev.trivet.columnar;

import dev.trivet.columnar.PatternLayout.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Converts strings between two {@link PatternLayout}s, with one table lookup for each eight bits of
 * the source. A string outside the target's pattern gets a negative word. Immutable.
 *
 * <p>Positions past a string's end are converted like the others. So the source must have a fixed
 * length, or hold there the first byte of the target's alphabets.
 */
final class PatternTranslator {
  /** Adds the entry for some bits of a source word to a target word. */
  private record Lookup(int sourceWord, int shift, int targetWord, long[] entries) {}

  private record SymbolPair(Symbol source, Symbol target) {}

  private final List<Lookup> lookups = new ArrayList<>();
  private final int targetWordCount;

  PatternTranslator(PatternLayout source, PatternLayout target) {
    targetWordCount = target.getWordCount();
    List<SymbolPair> pairs = new ArrayList<>();
    for (int i = 0; i < Math.min(source.getMaxLength(), target.getMaxLength()); i++) {
      pairs.add(new SymbolPair(source.getSymbols().get(i), target.getSymbols().get(i)));
    }
    for (int start = 0, end; start < pairs.size(); start = end) {
      end = start + 1;
      while (end < pairs.size() && fitsLookup(pairs.get(start), pairs.get(end))) {
        end++;
      }
      lookups.add(createLookup(pairs.subList(start, end)));
    }
    var lengths = new SymbolPair(source.getSymbols().getLast(), target.getSymbols().getLast());
    lookups.add(createLookup(List.of(lengths)));
  }

  /** Returns the target's words, in {@code buffer} if that has their count and is long enough. */
  long[][] translate(long[][] sourceWords, int rowCount, long[][] buffer) {
    boolean fitsBuffer = buffer.length == targetWordCount && buffer[0].length >= rowCount;
    long[][] output = fitsBuffer ? buffer : new long[targetWordCount][rowCount];
    for (int word = 0; fitsBuffer && word < targetWordCount; word++) {
      Arrays.fill(output[word], 0, rowCount, 0);
    }
    for (Lookup lookup : lookups) {
      long[] target = output[lookup.targetWord];
      if (lookup.entries.length > 1) {
        addEntries(sourceWords[lookup.sourceWord], lookup.shift, lookup.entries, target, rowCount);
      } else if (lookup.entries[0] != 0) {
        addConstant(lookup.entries[0], target, rowCount);
      }
    }
    return output;
  }

  private static void addEntries(
      long[] source, int shift, long[] entries, long[] target, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      target[row] |= entries[(int) (source[row] >>> shift) & (entries.length - 1)];
    }
  }

  private static void addConstant(long bits, long[] target, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      target[row] |= bits;
    }
  }

  private static boolean fitsLookup(SymbolPair first, SymbolPair last) {
    return first.source.word() == last.source.word()
        && first.target.word() == last.target.word()
        && countSourceBits(first, last) <= Byte.SIZE;
  }

  private static int countSourceBits(SymbolPair first, SymbolPair last) {
    return first.source.shift() + first.source.getBitCount() - last.source.shift();
  }

  private static Lookup createLookup(List<SymbolPair> pairs) {
    SymbolPair last = pairs.getLast();
    long[] entries = new long[1 << countSourceBits(pairs.getFirst(), last)];
    for (SymbolPair pair : pairs) {
      long[] targetBits = translateIndexes(pair.source, pair.target);
      int shift = pair.source.shift() - last.source.shift();
      for (int entry = 0; entry < entries.length; entry++) {
        entries[entry] |= targetBits[(entry >>> shift) & (targetBits.length - 1)];
      }
    }
    return new Lookup(last.source.word(), last.source.shift(), last.target.word(), entries);
  }

  /**
   * The words of a NULL row are arbitrary, so an index past the alphabet counts as the last one.
   */
  private static long[] translateIndexes(Symbol source, Symbol target) {
    long[] bitsByValue = new long[StringPattern.BYTE_VALUE_COUNT];
    Arrays.fill(bitsByValue, Long.MIN_VALUE);
    byte[] targetValues = target.alphabet().data();
    for (int index = 0; index < targetValues.length; index++) {
      bitsByValue[Byte.toUnsignedInt(targetValues[index])] = (long) index << target.shift();
    }
    byte[] values = source.alphabet().data();
    long[] targetBits = new long[1 << source.getBitCount()];
    for (int index = 0; index < targetBits.length; index++) {
      targetBits[index] =
          bitsByValue[Byte.toUnsignedInt(values[Math.min(index, values.length - 1)])];
    }
    return targetBits;
  }
}
