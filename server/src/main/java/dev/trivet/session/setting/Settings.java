package dev.trivet.session.setting;

import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.session.TransactionState;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session's setting values. As in PostgreSQL, a rollback undoes SET. */
public final class Settings {
  /** The values of SET and of SET LOCAL at one time. */
  public record State(Map<Setting, String> sessionValues, Map<Setting, String> localValues) {
    private static final long BASE_BYTES = 256;
    private static final long ENTRY_BYTES = 16;

    public long estimateBytes() {
      return BASE_BYTES
          + Stream.concat(sessionValues.values().stream(), localValues.values().stream())
              .mapToLong(value -> ENTRY_BYTES + 2L * value.length())
              .sum();
    }
  }

  /** As for a value in the startup message. */
  private static final int MAX_VALUE_LENGTH = 10_000;

  /** What the client sent at login, to which RESET returns. */
  private final Map<Setting, String> loginValues = new HashMap<>();

  private Map<Setting, String> sessionValues = new HashMap<>();
  private Map<Setting, String> localValues = new HashMap<>();
  private boolean hasRoleLimits = true;

  /**
   * {@code isSuperuser} tests a value of the setting {@code role}, and throws for a refused one.
   */
  public Settings(
      String userName, Map<String, String> startupValues, Predicate<String> isSuperuser) {
    loginValues.put(SettingDefinitions.SESSION_USER, userName);
    startupValues.forEach(
        (name, value) -> {
          Setting setting = SettingDefinitions.getSetting(name);
          loginValues.put(setting, resolveValue(setting, value));
        });
    loginValues.put(
        SettingDefinitions.SUPERUSER,
        isSuperuser.test(getValue(SettingDefinitions.ROLE)) ? "on" : "off");
  }

  public String getValue(Setting setting) {
    return localValues.getOrDefault(
        setting, sessionValues.getOrDefault(setting, getResetValue(setting)));
  }

  /** Takes each of the {@link RoleLimits} from the first of {@code roles} that sets it. */
  public void updateLimits(List<User> roles) {
    RoleLimits.SETTINGS.forEach(
        setting ->
            loginValues.put(
                setting, RoleLimits.resolveValue(setting, hasRoleLimits ? roles : List.of())));
  }

  /**
   * Exempts the session of a query that the coordinator has written from all {@link RoleLimits}.
   */
  public void disableRoleLimits() {
    hasRoleLimits = false;
    updateLimits(List.of());
  }

  public boolean isOn(Setting setting) {
    return getValue(setting).equals("on");
  }

  /** Sets a value for the session, or if {@code local} for the transaction. Null resets it. */
  public void setValue(Setting setting, @Nullable String value, boolean local) {
    putValue(setting, resolveValue(setting, value), local);
  }

  /** Sets {@code value} without the validation that a client's value needs. */
  void putValue(Setting setting, String value, boolean local) {
    localValues.remove(setting);
    (local ? localValues : sessionValues).put(setting, value);
  }

  /** Returns what SHOW would print after {@link #setValue}. */
  public String resolveValue(Setting setting, @Nullable String value) {
    if (RoleLimits.isLimit(setting)) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set parameter \"%s\": only a superuser's ALTER ROLE ... SET changes it"
              .formatted(setting.name()));
    }
    return value == null ? getResetValue(setting) : normalizeValue(setting, value);
  }

  /** As in PostgreSQL, the role stays. */
  public void resetAll() {
    Set<Setting> kept = Set.of(SettingDefinitions.ROLE, SettingDefinitions.SUPERUSER);
    sessionValues.keySet().retainAll(kept);
    localValues
        .keySet()
        .removeIf(
            setting -> !kept.contains(setting) && !TransactionState.isCharacteristic(setting));
  }

  public State saveState() {
    return new State(Map.copyOf(sessionValues), Map.copyOf(localValues));
  }

  public void restoreState(State state) {
    sessionValues = new HashMap<>(state.sessionValues());
    localValues = new HashMap<>(state.localValues());
  }

  public void clearLocalValues() {
    localValues.clear();
  }

  /** Returns the values of the settings that {@code filter} accepts, in order of name. */
  public Map<String, String> getValues(Predicate<Setting> filter) {
    Map<String, String> values = new LinkedHashMap<>();
    SettingDefinitions.getAll().stream()
        .filter(filter)
        .forEach(setting -> values.put(setting.name(), getValue(setting)));
    return values;
  }

  public Duration getStatementTimeout() {
    return SettingValues.parseDuration(getValue(SettingDefinitions.STATEMENT_TIMEOUT));
  }

  public Duration getIdleTransactionTimeout() {
    return SettingValues.parseDuration(getValue(SettingDefinitions.IDLE_TRANSACTION_TIMEOUT));
  }

  /** Returns the empty string if no label is set. */
  public String getLoadLabel() {
    return getValue(SettingDefinitions.LOAD_LABEL);
  }

  public ZoneId getZone() {
    return SettingValues.parseZone(getValue(SettingDefinitions.TIME_ZONE));
  }

  public PlannerSettings getPlannerSettings() {
    PlannerSettings settings = PlannerSettings.DEFAULT;
    for (String name : PlannerSettings.NAMES) {
      settings = settings.withValue(name, getValue(SettingDefinitions.getSetting(name)));
    }
    return settings;
  }

  private String getResetValue(Setting setting) {
    return loginValues.getOrDefault(setting, setting.defaultValue());
  }

  /** Returns the form that SHOW prints, or throws for an invalid {@code value}. */
  public static String normalizeValue(Setting setting, String value) {
    if (value.length() > MAX_VALUE_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the value of parameter \"%s\" exceeds the limit of %d characters"
              .formatted(setting.name(), MAX_VALUE_LENGTH));
    }
    try {
      return setting.normalizer().apply(value);
    } catch (IllegalArgumentException error) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\" (expected %s)"
              .formatted(setting.name(), value, error.getMessage()),
          error);
    }
  }
}
