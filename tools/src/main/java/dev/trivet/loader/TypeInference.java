package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.TextRecord;
import dev.trivet.copy.ValueErrors;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds, for each field of a delimited file, the first type that loses nothing of any value. */
final class TypeInference {
  /** A leading zero marks a code, such as a postcode, that a number would change. */
  private static final String NUMBER = "[-+\u2212]?(?!0\\d)[\\d.,'\\h]+";

  private static final String DATE = "\\d{1,4}[./-]\\d{1,2}[./-]\\d{2,4}";
  private static final String TIMESTAMP = DATE + "([ T][\\d:.]+( [AP]M)?)?";

  /** In order of preference. A value must match the pattern and parse as the type. */
  private static final List<Candidate> CANDIDATES =
      List.of(
          new Candidate(DataType.BOOLEAN, "(?i)true|false|t|f"),
          new Candidate(DataType.BIGINT, "-?(0|[1-9]\\d*)"),
          new Candidate(DataType.NUMERIC, NUMBER),
          new Candidate(DataType.DOUBLE, NUMBER + "([eE][-+]?\\d+)?|NaN|-?Infinity"),
          new Candidate(DataType.DATE, DATE),
          new Candidate(DataType.TIMESTAMP, TIMESTAMP),
          new Candidate(DataType.TIMESTAMPTZ, TIMESTAMP + " ?(Z|[-+][\\d:]+)"));

  private final List<String> names;
  private final List<List<Trial>> trialsByField = new ArrayList<>();

  TypeInference(FieldParsers parsers, List<String> names) {
    this.names = names;
    for (String name : names) {
      trialsByField.add(
          new ArrayList<>(
              CANDIDATES.stream().map(candidate -> new Trial(name, candidate, parsers)).toList()));
    }
  }

  void addRecord(TextRecord record) {
    for (int field = 0; field < Math.min(names.size(), record.getFieldCount()); field++) {
      String text = record.getText(field).strip();
      if (!record.isNull(field) && !text.isEmpty()) {
        trialsByField.get(field).removeIf(trial -> !trial.accepts(text, record.getLineNumber()));
      }
    }
  }

  List<ColumnLayout> getColumns() {
    List<ColumnLayout> columns = new ArrayList<>();
    for (int field = 0; field < names.size(); field++) {
      List<Trial> trials = trialsByField.get(field);
      // Every candidate survives only if the field has no value.
      boolean isText = trials.isEmpty() || trials.size() == CANDIDATES.size();
      if (!names.get(field).isBlank()) {
        columns.add(
            new ColumnLayout(
                names.get(field), isText ? DataType.TEXT : trials.getFirst().getType(), false));
      }
    }
    return columns;
  }

  private record Candidate(DataType type, Pattern pattern) {
    Candidate(DataType type, String regex) {
      this(type, Pattern.compile(regex));
    }
  }

  /** One candidate type for one field. */
  private static final class Trial {
    private final String columnName;
    private final Candidate candidate;
    private final FieldParser parser;
    private final VectorBuilder builder;
    private int integerDigits;
    private int scale;
    private @Nullable TrivetException ambiguity;

    Trial(String columnName, Candidate candidate, FieldParsers parsers) {
      this.columnName = columnName;
      this.candidate = candidate;
      parser = parsers.create(candidate.type());
      builder = VectorBuilder.create(candidate.type());
    }

    boolean accepts(String text, long lineNumber) {
      if (!candidate.pattern().matcher(text).matches()) {
        return false;
      }
      byte[] data = text.getBytes(UTF_8);
      builder.clear();
      try {
        parser.parse(data, 0, data.length, builder);
      } catch (AmbiguousValueException error) {
        if (ambiguity == null) {
          ambiguity = ValueErrors.createInvalidValue("line " + lineNumber, columnName, text, error);
        }
        return true;
      } catch (TrivetException _) {
        return false;
      }
      if (candidate.type().equals(DataType.NUMERIC)) {
        BigDecimal value = Decimals.read(DataType.NUMERIC, builder.build(), 0);
        integerDigits = Math.max(integerDigits, value.precision() - value.scale());
        scale = Math.max(scale, value.scale());
      }
      return true;
    }

    DataType getType() {
      if (ambiguity != null) {
        throw ambiguity;
      }
      int precision = integerDigits + scale;
      if (!candidate.type().equals(DataType.NUMERIC) || precision > DataType.MAX_PRECISION) {
        return candidate.type();
      }
      boolean fitsLong = precision <= DataType.MAX_LONG_PRECISION;
      return DataType.decimal(
          fitsLong ? DataType.MAX_LONG_PRECISION : DataType.MAX_PRECISION, scale);
    }
  }
}
