package dev.trivet.session.setting;

import static dev.trivet.session.setting.SettingValues.requireChoice;
import static dev.trivet.session.setting.SettingValues.requireInteger;
import static dev.trivet.session.setting.SettingValues.requireSpelling;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.ExecutionOptions;
import dev.trivet.optimizer.PlannerSettings;
import dev.trivet.session.SessionManager;
import dev.trivet.sql.SearchPath;
import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Every session setting. Names ignore letter case. */
public final class SettingDefinitions {
  /** The PostgreSQL release whose catalog Trivet imitates. Clients choose their queries by it. */
  public static final String SERVER_VERSION = "14.0";

  /** The value of {@link #ROLE} with which a session acts as its own user. */
  public static final String NO_ROLE = "none";

  static final String READ_COMMITTED = "read committed";
  public static final String REPEATABLE_READ = "repeatable read";

  static final Setting STATEMENT_TIMEOUT =
      new Setting("statement_timeout", "30min", SettingValues::normalizeDuration);

  /** Unlike in PostgreSQL it is on by default, because an open transaction keeps files on disk. */
  static final Setting IDLE_TRANSACTION_TIMEOUT =
      new Setting("idle_in_transaction_session_timeout", "1h", SettingValues::normalizeDuration);

  static final Setting TIME_ZONE =
      new Setting("TimeZone", "UTC", SettingValues::normalizeZone).withReporting();
  public static final Setting APPLICATION_NAME = defineText("application_name", "").withReporting();
  static final Setting SESSION_USER = defineConstant("session_authorization", "").withReporting();
  static final Setting SUPERUSER = defineConstant("is_superuser", "off").withReporting();
  public static final Setting ROLE = defineText("role", NO_ROLE);
  public static final Setting SEARCH_PATH =
      new Setting("search_path", SearchPath.DEFAULT_TEXT, SearchPath::checkText);
  public static final Setting DEFAULT_ISOLATION = defineIsolation("default_transaction_isolation");
  public static final Setting ISOLATION = defineIsolation("transaction_isolation");
  public static final Setting DEFAULT_READ_ONLY =
      defineBoolean("default_transaction_read_only", "off").withReporting();
  public static final Setting READ_ONLY = defineBoolean("transaction_read_only", "off");
  public static final Setting LOAD_LABEL = defineText("trivet.load_label", "");
  public static final Setting BUFFER_CACHE = defineBoolean("trivet.buffer_cache", "on");

  /** The coordinator's environment may change the default, as that of the tests does. */
  public static final Setting RESULT_CACHE =
      defineBoolean(
          "trivet.result_cache", "off".equals(System.getenv("TRIVET_RESULT_CACHE")) ? "off" : "on");

  /**
   * {@code fair} gives each running query an equal share, so no wait depends on a prediction. It is
   * not the default because it lengthens the waits under load: see journal/query-scheduling.md. Use
   * it, in all sessions, if the predicted times of a workload are far from the measured ones.
   */
  public static final Setting SCHEDULING =
      new Setting("trivet.scheduling", "shortest_first", requireChoice("shortest_first", "fair"));

  public static final Setting BATCH_ROW_COUNT =
      new Setting(
          "trivet.batch_row_count",
          Integer.toString(Batch.DEFAULT_ROW_COUNT),
          requireInteger(1, 8192));
  public static final Setting QUERY_MEMORY_BYTES =
      new Setting("trivet.query_memory_bytes", "0", SettingValues::normalizeBytes);
  public static final Setting EXCHANGE_COMPRESSION =
      new Setting("trivet.exchange_compression", "auto", requireChoice("auto", "on", "off"));
  public static final Setting MIN_DIRECT_BLOCK_BYTES =
      new Setting(
          "trivet.min_direct_block_bytes",
          Integer.toString(ExecutionOptions.DEFAULT_MIN_DIRECT_BLOCK_BYTES),
          requireInteger(0, Integer.MAX_VALUE));

  private static final int MAX_TEXT_LENGTH = 256;
  private static final SortedMap<String, Setting> BY_NAME = indexSettings();

  private SettingDefinitions() {}

  public static Collection<Setting> getAll() {
    return BY_NAME.values();
  }

  public static Optional<Setting> findSetting(String name) {
    return Optional.ofNullable(BY_NAME.get(name));
  }

  public static Setting getSetting(String name) {
    return findSetting(name)
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.UNDEFINED_OBJECT,
                    "unrecognized configuration parameter \"" + name + "\""));
  }

  private static SortedMap<String, Setting> indexSettings() {
    SortedMap<String, Setting> settings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Stream.of(
            Stream.of(
                STATEMENT_TIMEOUT,
                TIME_ZONE,
                APPLICATION_NAME,
                SESSION_USER,
                SUPERUSER,
                ROLE,
                SEARCH_PATH),
            Stream.of(
                IDLE_TRANSACTION_TIMEOUT,
                DEFAULT_ISOLATION,
                ISOLATION,
                DEFAULT_READ_ONLY,
                READ_ONLY),
            Stream.of(
                LOAD_LABEL,
                BUFFER_CACHE,
                RESULT_CACHE,
                SCHEDULING,
                BATCH_ROW_COUNT,
                QUERY_MEMORY_BYTES,
                MIN_DIRECT_BLOCK_BYTES,
                EXCHANGE_COMPRESSION),
            PlannerSettings.NAMES.stream().map(SettingDefinitions::definePlannerSetting),
            RoleLimits.SETTINGS.stream(),
            defineFixedSettings(),
            defineIneffectiveSettings())
        .flatMap(UnaryOperator.identity())
        .forEach(setting -> settings.put(setting.name(), setting));
    return settings;
  }

  /** Settings for which Trivet implements one value, and refuses the others. */
  private static Stream<Setting> defineFixedSettings() {
    return Stream.of(
        defineConstant("server_version", SERVER_VERSION).withReporting(),
        defineConstant("server_encoding", "UTF8").withReporting(),
        defineConstant("integer_datetimes", "on").withReporting(),
        defineConstant("in_hot_standby", "off").withReporting(),
        defineConstant("server_version_num", "140000"),
        defineConstant("max_identifier_length", "63"),
        defineConstant("max_index_keys", "32"),
        defineConstant("max_connections", Integer.toString(SessionManager.MAX_SESSION_COUNT)),
        defineConstant("default_table_access_method", "heap"),
        defineConstant("lc_collate", "C"),
        defineConstant("lc_ctype", "C.UTF-8"),
        // SQL_ASCII asks for no conversion, so it gets UTF-8 bytes too.
        defineFixed("client_encoding", "UTF8", "utf-?8|unicode|sql_ascii").withReporting(),
        defineFixed("DateStyle", "ISO, MDY", "iso|mdy|iso, *mdy").withReporting(),
        defineFixed("idle_session_timeout", "0", "0"),
        defineFixed("IntervalStyle", "postgres", "postgres").withReporting(),
        defineFixed("standard_conforming_strings", "on", "on|true").withReporting());
  }

  /** Settings that clients send as a matter of course, and that change no result here. */
  private static Stream<Setting> defineIneffectiveSettings() {
    return Stream.of(
        new Setting("extra_float_digits", "1", requireInteger(-15, 3)),
        new Setting("lock_timeout", "0", SettingValues::normalizeDuration),
        defineText("client_min_messages", "notice"),
        defineText("bytea_output", "hex"),
        defineText("password_encryption", "scram-sha-256"),
        defineText("synchronous_commit", "on"),
        defineText("work_mem", "4MB"),
        defineBoolean("row_security", "on"),
        defineBoolean("jit", "off"));
  }

  private static Setting definePlannerSetting(String name) {
    return new Setting(
        name,
        PlannerSettings.DEFAULT.getValue(name),
        value -> PlannerSettings.DEFAULT.withValue(name, value).getValue(name));
  }

  private static Setting defineIsolation(String name) {
    return new Setting(
        name, READ_COMMITTED, requireChoice(READ_COMMITTED, REPEATABLE_READ, "read uncommitted"));
  }

  private static Setting defineBoolean(String name, String defaultValue) {
    return new Setting(name, defaultValue, SettingValues::normalizeBoolean);
  }

  private static Setting defineText(String name, String defaultValue) {
    return new Setting(
        name,
        defaultValue,
        value -> {
          if (value.length() > MAX_TEXT_LENGTH) {
            throw new IllegalArgumentException("at most " + MAX_TEXT_LENGTH + " characters");
          }
          return value;
        });
  }

  private static Setting defineFixed(String name, String value, String spellings) {
    return new Setting(name, value, requireSpelling(spellings, value));
  }

  private static Setting defineConstant(String name, String value) {
    return new Setting(
        name,
        value,
        _ -> {
          throw new TrivetException(
              SqlState.CANT_CHANGE_RUNTIME_PARAMETER,
              "parameter \"" + name + "\" cannot be changed");
        });
  }
}
