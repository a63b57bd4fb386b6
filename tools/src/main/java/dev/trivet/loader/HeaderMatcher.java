package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.copy.TextRecord;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Recognizes the header of another file of the same table: the same names in any order, letter case
 * and spacing. After a byte-order mark or a space, the reader takes a field's quotes as data.
 */
final class HeaderMatcher {
  private static final Pattern MARK_OR_QUOTE = Pattern.compile("[\\uFEFF\"]");

  private final List<String> sortedNames;
  private final long[] sortedKeys;

  HeaderMatcher(List<String> names) {
    sortedNames = normalizeNames(names);
    sortedKeys =
        names.stream()
            .map(name -> name.getBytes(UTF_8))
            .mapToLong(name -> computeKey(name, 0, name.length))
            .sorted()
            .toArray();
  }

  boolean matchesRecord(TextRecord record) {
    if (record.getFieldCount() != sortedKeys.length) {
      return false;
    }
    for (int field = 0; field < sortedKeys.length; field++) {
      long key = computeKey(record.getData(), record.getStart(field), record.getEnd(field));
      if (Arrays.binarySearch(sortedKeys, key) < 0) {
        return false;
      }
    }
    return sortedNames.contains(normalizeName(record.getText(0)))
        && normalizeNames(record.getTexts()).equals(sortedNames);
  }

  /** Packs the first ASCII letters and digits, so that most records need no allocation. */
  private static long computeKey(byte[] text, int start, int end) {
    long key = 0;
    for (int index = start; index < end && key >>> (Long.SIZE - Byte.SIZE) == 0; index++) {
      int lowerCase = text[index] | ('a' - 'A');
      if ((lowerCase >= 'a' && lowerCase <= 'z') || (text[index] >= '0' && text[index] <= '9')) {
        key = (key << Byte.SIZE) | lowerCase;
      }
    }
    return key;
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(HeaderMatcher::normalizeName).sorted().toList();
  }

  private static String normalizeName(String name) {
    return ColumnMatcher.normalizeName(MARK_OR_QUOTE.matcher(name).replaceAll(""));
  }
}
