package dev.trivet.session.setting;

import dev.trivet.catalog.User;
import dev.trivet.node.UserLimits;
import java.util.List;
import java.util.Objects;

/** The settings that only a superuser's ALTER ROLE ... SET changes. Members inherit them. */
public final class RoleLimits {
  private static final Setting WEIGHT =
      new Setting("trivet.weight", "1", SettingValues.requireInteger(1, 1000));
  private static final Setting RUNNING_QUERIES =
      new Setting("trivet.max_running_queries", "0", SettingValues.requireInteger(0, 1000));
  private static final Setting MEMORY_BYTES = defineSize("trivet.max_memory_bytes", 1 << 20);
  private static final Setting TEMPORARY_BYTES = defineSize("trivet.max_temporary_bytes", 1);
  private static final Setting RESULT_BYTES = defineSize("trivet.max_result_bytes", 1 << 10);

  static final List<Setting> SETTINGS =
      List.of(WEIGHT, RUNNING_QUERIES, MEMORY_BYTES, TEMPORARY_BYTES, RESULT_BYTES);

  private RoleLimits() {}

  public static boolean isLimit(Setting setting) {
    return SETTINGS.contains(setting);
  }

  public static UserLimits createLimits(long userId, Settings settings) {
    return new UserLimits(
        userId,
        Integer.parseInt(settings.getValue(WEIGHT)),
        getLimit(settings, RUNNING_QUERIES),
        getLimit(settings, MEMORY_BYTES),
        getLimit(settings, TEMPORARY_BYTES),
        getLimit(settings, RESULT_BYTES));
  }

  /** Returns the value of the first of {@code roles} that has one, or else the default. */
  static String resolveValue(Setting setting, List<User> roles) {
    return roles.stream()
        .map(role -> role.settings().get(setting.name()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(setting.defaultValue());
  }

  private static long getLimit(Settings settings, Setting setting) {
    long value = Long.parseLong(settings.getValue(setting));
    return value == 0 ? UserLimits.UNLIMITED : value;
  }

  private static Setting defineSize(String name, long minBytes) {
    return new Setting(
        name,
        "0",
        value -> {
          long bytes = Long.parseLong(SettingValues.normalizeBytes(value));
          if (bytes != 0 && bytes < minBytes) {
            throw new IllegalArgumentException("0 for no limit, or at least " + minBytes + " B");
          }
          return Long.toString(bytes);
        });
  }
}
