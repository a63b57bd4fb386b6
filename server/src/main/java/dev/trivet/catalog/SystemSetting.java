package dev.trivet.catalog;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** The settings of the whole cluster, which ALTER SYSTEM stores in the {@link Database}. */
public enum SystemSetting {
  RETENTION("trivet.retention", Unit.MILLISECONDS, Duration.ofDays(1).toMillis()),
  HISTORY_RETENTION(
      "trivet.query_history_retention", Unit.MILLISECONDS, Duration.ofDays(30).toMillis()),
  HISTORY_MAX_BYTES("trivet.query_history_max_bytes", Unit.BYTES, 1L << 30),
  HISTORY_PLAN_THRESHOLD("trivet.query_history_plan_threshold", Unit.MILLISECONDS, 1000);

  /** What a value counts. */
  public enum Unit {
    MILLISECONDS,
    BYTES
  }

  private final String settingName;
  private final Unit unit;
  private final long defaultValue;

  SystemSetting(String settingName, Unit unit, long defaultValue) {
    this.settingName = settingName;
    this.unit = unit;
    this.defaultValue = defaultValue;
  }

  public static Optional<SystemSetting> findSetting(String name) {
    return Stream.of(values())
        .filter(setting -> setting.settingName.equalsIgnoreCase(name))
        .findAny();
  }

  public String getName() {
    return settingName;
  }

  public Unit getUnit() {
    return unit;
  }

  /** Returns whether a restore may set {@code value}. It never makes the cluster retain less. */
  public boolean isRestorable(long value, CatalogObjects objects) {
    return this == HISTORY_PLAN_THRESHOLD || value >= getValue(objects);
  }

  public long getValue(CatalogObjects objects) {
    return objects.database().settings().getOrDefault(settingName, defaultValue);
  }
}
