package dev.trivet.loader;

import dev.trivet.columnar.TrivetException;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds two values of a column, such as the versions 3.1 and 3.10, that are equal as numbers. */
final class VersionEvidence {
  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.([1-9])(0?)");

  /** The values without the trailing zero, in tenths. */
  private final BitSet shortValues = new BitSet();

  private final BitSet paddedValues = new BitSet();
  private @Nullable UnaryOperator<TrivetException> errorLocator;

  void addText(String text, UnaryOperator<TrivetException> locator) {
    Matcher version = VERSION.matcher(text);
    if (version.matches()) {
      BitSet values = version.group(3).isEmpty() ? shortValues : paddedValues;
      values.set(Integer.parseInt(version.group(1) + version.group(2)));
      errorLocator = errorLocator == null ? locator : errorLocator;
    }
  }

  void addAll(VersionEvidence other) {
    shortValues.or(other.shortValues);
    paddedValues.or(other.paddedValues);
    errorLocator = errorLocator == null ? other.errorLocator : errorLocator;
  }

  /** Throws if a numeric type would merge two of the values. */
  void checkDistinct() {
    int tenths = shortValues.stream().filter(paddedValues::get).findFirst().orElse(-1);
    if (errorLocator != null && tenths >= 0) {
      throw errorLocator.apply(
          new AmbiguousValueException(
              "the column has both %1$d.%2$d and %1$d.%2$d0, which may be different codes: create the table first, or use --decimal-separator . for numbers"
                  .formatted(tenths / 10, tenths % 10)));
    }
  }
}
