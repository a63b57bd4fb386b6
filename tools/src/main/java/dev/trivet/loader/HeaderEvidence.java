package dev.trivet.loader;

import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a column whose values all have a format that its name lacks, which confirms a header. */
final class HeaderEvidence {
  static final Pattern NUMBER_OR_DATE = Pattern.compile("[-+.\\h]*\\d[-+\\d.,:/'\\hTZeE]*");
  static final Pattern EMAIL_ADDRESS = Pattern.compile("[^\\s@]+@\\S+");
  static final Pattern URL = Pattern.compile("\\w+://\\S+");

  private static final Pattern BOOLEAN = Pattern.compile("(?i:true|false)|t|f");
  private static final Pattern TEXT_WITH_DIGIT = Pattern.compile("(?s)\\D*+\\d.*");
  private static final Pattern MISSING_VALUE =
      Pattern.compile("(?i)#?n/?a|nan|null|none|\\\\N|[-?.]*");

  /** A format that this many rows have not contradicted counts as that of the whole column. */
  private static final int SUFFICIENT_ROW_COUNT = 19;

  private final int field;
  private final List<Pattern> remainingFormats;
  private boolean hasValue;

  private HeaderEvidence(int field, String name) {
    this.field = field;
    remainingFormats =
        new ArrayList<>(
            Stream.of(NUMBER_OR_DATE, EMAIL_ADDRESS, URL, BOOLEAN, TEXT_WITH_DIGIT)
                .filter(format -> !format.matcher(name).matches())
                .toList());
  }

  /** Reads {@code records}, which follow the header {@code names}, until the result is known. */
  static boolean confirmsHeader(List<String> names, RecordReader records, String nullText) {
    List<HeaderEvidence> columns = new ArrayList<>();
    for (int field = 0; field < names.size(); field++) {
      String name = names.get(field).strip();
      boolean isPandasIndex = field == 0 && name.isEmpty();
      if (isPandasIndex || !(name.equals(nullText) || MISSING_VALUE.matcher(name).matches())) {
        columns.add(new HeaderEvidence(field, name));
      }
    }
    boolean isConfirmed = false;
    for (long rowCount = 0;
        !columns.isEmpty() && !(isConfirmed && rowCount >= SUFFICIENT_ROW_COUNT);
        rowCount++) {
      TextRecord record = records.read();
      if (record == null) {
        break;
      }
      // The load reports a record of another width.
      if (record.getFieldCount() == names.size()) {
        columns.forEach(column -> column.addRecord(record));
      }
      columns.removeIf(column -> column.remainingFormats.isEmpty());
      isConfirmed = columns.stream().anyMatch(column -> column.hasValue);
    }
    return isConfirmed;
  }

  private void addRecord(TextRecord record) {
    if (!record.isNull(field)) {
      String text = record.getText(field).strip();
      if (!MISSING_VALUE.matcher(text).matches()) {
        hasValue = true;
        remainingFormats.removeIf(format -> !format.matcher(text).matches());
      }
    }
  }
}
