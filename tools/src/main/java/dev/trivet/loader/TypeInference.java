package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the first type that changes no value of one column. */
final class TypeInference {
  private static final String SIGN = "[-\u2212]?";
  private static final String NUMBER = SIGN + "[\\d.,'\\h]*\\d";

  /** Without a fraction or a signed exponent, it may be a code such as 12E3. */
  private static final String SCIENTIFIC = SIGN + "\\d+([.,]\\d+[eE][-+]?|[eE][-+])\\d+";

  private static final String DATE =
      "(\\d{4}[./-]\\d{1,2}[./-]\\d{1,2}|\\d{1,2}[./-]\\d{1,2}[./-](\\d{2}|\\d{4})"
          + "|\\d{1,2}[ -]\\p{Alpha}{3,9}[ -]\\d{4}|\\p{Alpha}{3,9} \\d{1,2}, \\d{4})";
  private static final String TIME =
      "[ T]([01]?\\d|2[0-3]):[0-5]\\d(:[0-5]\\d(\\.\\d+)?)?( [AP]M)?";

  /** In order of preference. A value must match the pattern and parse exactly as the type. */
  private static final List<Candidate> CANDIDATES =
      List.of(
          new Candidate(DataType.BOOLEAN, "(?i:true|false)|t|f"),
          new Candidate(DataType.BIGINT, SIGN + "\\d+"),
          new Candidate(DataType.NUMERIC, NUMBER),
          new Candidate(DataType.DOUBLE, NUMBER + "|" + SCIENTIFIC + "|NaN|-?(Infinity|inf)"),
          new Candidate(DataType.DATE, DATE),
          new Candidate(DataType.TIMESTAMP, DATE + "(" + TIME + ")?"),
          new Candidate(DataType.TIMESTAMPTZ, DATE + TIME + " ?(Z|[-+][\\d:]+)"),
          // Without seconds, it may be a duration in minutes or a score.
          new Candidate(DataType.TIME, "([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d+)?"),
          new Candidate(DataType.UUID, "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"));

  private final List<Trial> trials = new ArrayList<>();
  private final Set<DataType> declaredTypes = new HashSet<>();
  private final VersionEvidence versions = new VersionEvidence();
  private final boolean hasDecimalSeparatorOption;
  private boolean hasText;

  TypeInference(FieldParsers parsers) {
    hasDecimalSeparatorOption = parsers.options().decimalSeparator() != null;
    CANDIDATES.forEach(candidate -> trials.add(new Trial(candidate, parsers.forInference())));
  }

  /** Adds a value. {@code errorLocator} adds its file and line to an error. */
  void addText(String value, UnaryOperator<TrivetException> errorLocator) {
    String text = value.strip();
    if (!text.isEmpty()) {
      hasText = true;
      versions.addText(text, errorLocator);
      for (Trial trial : trials) {
        trial.viable = trial.viable && trial.accepts(text, errorLocator);
      }
    }
  }

  /** Adds all values of a type that a file declares. */
  void addType(DataType type) {
    declaredTypes.add(type);
  }

  /** Adds the values of another file, and returns this. */
  TypeInference addAll(TypeInference other) {
    hasText |= other.hasText;
    versions.addAll(other.versions);
    declaredTypes.addAll(other.declaredTypes);
    for (int index = 0; index < trials.size(); index++) {
      trials.get(index).addAll(other.trials.get(index));
    }
    return this;
  }

  boolean hasValues() {
    return hasText || !declaredTypes.isEmpty();
  }

  DataType getType() {
    Set<DataType> types = new HashSet<>(declaredTypes);
    if (hasText && !types.contains(DataType.TEXT)) {
      types.add(getTypeOfTexts());
    }
    return CommonType.find(types);
  }

  private DataType getTypeOfTexts() {
    Trial best = trials.stream().filter(trial -> trial.viable).findFirst().orElse(null);
    if (best != null && best.ambiguity != null) {
      throw best.ambiguity;
    }
    // Groups of digits without any fraction may be telephone numbers or IP addresses.
    if (best == null || (best.hasGroupedInteger && best.scale == 0 && !hasDecimalSeparatorOption)) {
      return DataType.TEXT;
    }
    if (!hasDecimalSeparatorOption) {
      versions.checkDistinct();
    }
    return best.candidate.type().equals(DataType.NUMERIC)
        ? CommonType.createDecimal(best.integerDigits, best.scale)
        : best.candidate.type();
  }

  private record Candidate(DataType type, Pattern pattern) {
    Candidate(DataType type, String regex) {
      this(type, Pattern.compile(regex));
    }
  }

  /** What the values so far say about one candidate type. */
  private static final class Trial {
    private final Candidate candidate;
    private final FieldParser parser;
    private @Nullable VectorBuilder builder;
    private boolean viable = true;
    private boolean hasGroupedInteger;
    private int integerDigits;
    private int scale;
    private @Nullable TrivetException ambiguity;

    Trial(Candidate candidate, FieldParsers parsers) {
      this.candidate = candidate;
      parser = parsers.create(new ColumnLayout("", candidate.type(), false));
    }

    boolean accepts(String text, UnaryOperator<TrivetException> errorLocator) {
      if (!candidate.pattern().matcher(text).matches()) {
        return false;
      }
      byte[] data = text.getBytes(UTF_8);
      if (builder == null) {
        builder = VectorBuilder.create(candidate.type());
      }
      builder.clear();
      try {
        parser.parse(data, 0, data.length, builder);
      } catch (AmbiguousValueException error) {
        ambiguity = ambiguity == null ? errorLocator.apply(error) : ambiguity;
        return true;
      } catch (TrivetException _) {
        return false;
      }
      if (candidate.type().equals(DataType.NUMERIC)) {
        BigDecimal value = Decimals.read(DataType.NUMERIC, builder.build(), 0);
        integerDigits = Math.max(integerDigits, value.precision() - value.scale());
        scale = Math.max(scale, value.scale());
        hasGroupedInteger |=
            value.scale() == 0 && !text.chars().skip(1).allMatch(Character::isDigit);
      }
      return true;
    }

    void addAll(Trial other) {
      viable &= other.viable;
      hasGroupedInteger |= other.hasGroupedInteger;
      integerDigits = Math.max(integerDigits, other.integerDigits);
      scale = Math.max(scale, other.scale);
      ambiguity = ambiguity == null ? other.ambiguity : ambiguity;
    }
  }
}
