package dev.trivet.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The words of the strings of a {@link StringPattern}. Each byte is stored as its index in its
 * position's alphabet, the first in the highest bits, and the length follows likewise. Positions
 * past a string's end have index 0. So equal strings have equal words, and words sort as their
 * strings do.
 */
public final class PatternLayout {
  /** The location of an index into {@code alphabet}. */
  record Symbol(Bytes alphabet, int word, int shift) {
    int getBitCount() {
      return StringPattern.getIndexBits(alphabet);
    }
  }

  private final StringPattern pattern;

  /** One for each position, and then the length. */
  private final List<Symbol> symbols = new ArrayList<>();

  private final int[] wordBits;

  /** Created on first use. It is immutable, so threads may race for it. */
  private @Nullable PatternTranslator expander;

  /** Creates a layout that leaves the sign bits free, to mark strings outside the pattern. */
  public PatternLayout(StringPattern pattern) {
    this(pattern, Long.SIZE - 1);
  }

  private PatternLayout(StringPattern pattern, int maxWordBits) {
    this.pattern = pattern;
    List<Bytes> alphabets = new ArrayList<>(pattern.alphabets());
    alphabets.add(pattern.lengths());
    int[] words = new int[alphabets.size()];
    int[] bitCounts = new int[alphabets.size()];
    int word = 0;
    for (int i = 0; i < words.length; i++) {
      int indexBits = StringPattern.getIndexBits(alphabets.get(i));
      word += bitCounts[word] + indexBits > maxWordBits ? 1 : 0;
      words[i] = word;
      bitCounts[word] += indexBits;
    }
    wordBits = Arrays.copyOf(bitCounts, word + 1);
    for (int i = 0; i < words.length; i++) {
      bitCounts[words[i]] -= StringPattern.getIndexBits(alphabets.get(i));
      symbols.add(new Symbol(alphabets.get(i), words[i], bitCounts[words[i]]));
    }
  }

  public StringPattern getPattern() {
    return pattern;
  }

  /** Returns the word count, which is at least 1. */
  public int getWordCount() {
    return wordBits.length;
  }

  /** Returns how many low bits of each word are in use. The array is read-only. */
  int[] getWordBits() {
    return wordBits;
  }

  int getMaxLength() {
    return symbols.size() - 1;
  }

  boolean hasFixedLength() {
    return pattern.lengths().data().length == 1;
  }

  List<Symbol> getSymbols() {
    return symbols;
  }

  /**
   * Returns the layout whose words are the bytes of this layout's strings, eight at a time and
   * big-endian, and then their length.
   */
  PatternLayout createByteLayout() {
    byte[] allValues = new byte[StringPattern.BYTE_VALUE_COUNT];
    for (int value = 0; value < allValues.length; value++) {
      allValues[value] = (byte) value;
    }
    Bytes alphabet = new Bytes(allValues);
    int length = Math.ceilDiv(getMaxLength(), Long.BYTES) * Long.BYTES;
    return new PatternLayout(
        new StringPattern(Collections.nCopies(length, alphabet), alphabet), Long.SIZE);
  }

  /**
   * Returns the translator to {@link #createByteLayout}. Bytes past a string's end are arbitrary.
   */
  PatternTranslator getExpander() {
    PatternTranslator translator = expander;
    if (translator == null) {
      translator = new PatternTranslator(this, createByteLayout());
      expander = translator;
    }
    return translator;
  }
}
