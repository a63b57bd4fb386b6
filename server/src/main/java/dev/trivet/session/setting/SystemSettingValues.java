package dev.trivet.session.setting;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;

/** The text of the values of each {@link SystemSetting}. */
public final class SystemSettingValues {
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  private SystemSettingValues() {}

  public static long parseValue(SystemSetting setting, String text) {
    try {
      return switch (setting.getUnit()) {
        case MILLISECONDS -> SettingValues.parseMilliseconds(text, MAX_DURATION.toMillis());
        case BYTES -> Long.parseLong(SettingValues.normalizeBytes(text));
      };
    } catch (IllegalArgumentException e) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\"; expected %s"
              .formatted(setting.getName(), text, e.getMessage()),
          e);
    }
  }

  public static String formatValue(SystemSetting setting, CatalogState state) {
    long value = setting.getValue(state);
    return switch (setting.getUnit()) {
      case MILLISECONDS -> SettingValues.formatMilliseconds(value);
      case BYTES -> Long.toString(value);
    };
  }
}
