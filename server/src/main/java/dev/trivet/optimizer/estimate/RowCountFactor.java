package dev.trivet.optimizer.estimate;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A session's factor on the estimate of every join that includes all of {@code tableNames}. */
public record RowCountFactor(List<String> tableNames, double factor) {
  private static final Pattern ITEM = Pattern.compile("([^=]+)=\\s*(\\d*\\.?\\d+)");
  private static final double MAX_FACTOR = 1e6;

  /** Parses the {@code value} of a setting, such as {@code sales lots = 100, stores = 0.1}. */
  public static List<RowCountFactor> parseList(String settingName, String value) {
    return Arrays.stream(value.split(","))
        .filter(item -> !item.isBlank())
        .map(item -> parseItem(settingName, item.strip()))
        .toList();
  }

  @Override
  public String toString() {
    return String.join(" ", tableNames)
        + " = "
        + BigDecimal.valueOf(factor).stripTrailingZeros().toPlainString();
  }

  private static RowCountFactor parseItem(String settingName, String item) {
    Matcher matcher = ITEM.matcher(item);
    double factor = matcher.matches() ? Double.parseDouble(matcher.group(2)) : 0;
    if (factor < 1 / MAX_FACTOR || factor > MAX_FACTOR) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (expected table names, \"=\" and a number from 0.000001 to 1000000)"
              .formatted(settingName, item));
    }
    return new RowCountFactor(
        Arrays.stream(matcher.group(1).strip().split("\\s+")).distinct().toList(), factor);
  }
}
