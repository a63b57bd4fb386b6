package dev.trivet.loader;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * Translates libpq's URL parameters and environment variables to pgjdbc's properties. pgjdbc
 * ignores a name that it does not know, so a setting that it cannot apply is refused here.
 */
final class LibpqSettings {
  private record Setting(String parameter, String variable, @Nullable PGProperty property) {}

  private static final List<Setting> SETTINGS =
      List.of(
          new Setting("password", "PGPASSWORD", PGProperty.PASSWORD),
          new Setting("sslmode", "PGSSLMODE", PGProperty.SSL_MODE),
          new Setting("sslrootcert", "PGSSLROOTCERT", PGProperty.SSL_ROOT_CERT),
          new Setting("sslnegotiation", "PGSSLNEGOTIATION", PGProperty.SSL_NEGOTIATION),
          new Setting("channel_binding", "PGCHANNELBINDING", PGProperty.CHANNEL_BINDING),
          new Setting("gssencmode", "PGGSSENCMODE", PGProperty.GSS_ENC_MODE),
          new Setting("require_auth", "PGREQUIREAUTH", PGProperty.REQUIRE_AUTH),
          new Setting("connect_timeout", "PGCONNECT_TIMEOUT", PGProperty.CONNECT_TIMEOUT),
          new Setting("application_name", "PGAPPNAME", PGProperty.APPLICATION_NAME),
          new Setting("options", "PGOPTIONS", PGProperty.OPTIONS),
          new Setting("hostaddr", "PGHOSTADDR", null),
          new Setting("requiressl", "PGREQUIRESSL", null),
          new Setting("sslcertmode", "PGSSLCERTMODE", null),
          new Setting("sslcrl", "PGSSLCRL", null),
          new Setting("sslcrldir", "PGSSLCRLDIR", null),
          new Setting("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", null),
          new Setting("service", "PGSERVICE", null));

  /** Marks a connectTimeout that has libpq's meaning. pgjdbc ignores this property. */
  static final String LOGIN_TIMEOUT = "connect_timeout";

  /** Marks a session whose time zone the user has not chosen. pgjdbc ignores this property. */
  static final String DEFAULT_TIME_ZONE = "default_time_zone";

  private static final Pattern TIME_ZONE_OPTION = Pattern.compile("(?i)(?:-c\\s*|--)timezone=");

  private static final List<String> TLS_MODES = List.of("require", "verify-ca", "verify-full");

  /** libpq refuses any other value, also an empty one. */
  private static final Map<String, List<String>> VALUES_BY_PARAMETER =
      Map.of(
          "ssl", List.of("true", "false"),
          "sslmode", List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full"),
          "sslnegotiation", List.of("postgres", "direct"),
          "channel_binding", List.of("disable", "prefer", "require"),
          "gssencmode", List.of("disable", "prefer", "require"),
          "load_balance_hosts", List.of("disable", "random"),
          // Every coordinator is a primary, so libpq would find no host for its other values.
          "target_session_attrs", List.of("any", "read-write", "primary", "prefer-standby"));

  private LibpqSettings() {}

  static boolean requiresTls(Map<String, String> properties) {
    return TLS_MODES.contains(properties.getOrDefault("sslmode", ""));
  }

  /** libpq verifies the server of any TLS connection whenever it has a root certificate. */
  static boolean hasRootCertificate(Map<String, String> properties) {
    return !"disable".equals(properties.get("sslmode"))
        && Files.exists(Path.of(requireNonNull(properties.get("sslrootcert"))));
  }

  /** Returns the properties. A parameter overrides its variable, and may have pgjdbc's name. */
  static Map<String, String> translate(
      Map<String, String> parameters, Map<String, String> environment) {
    Map<String, String> properties = new HashMap<>(parameters);
    checkValue("ssl", properties.get("ssl"));
    if ("true".equals(properties.get("ssl"))) {
      // The variable may choose how the server is verified, but may not allow plaintext.
      String mode = environment.getOrDefault("PGSSLMODE", "");
      properties.putIfAbsent("sslmode", TLS_MODES.contains(mode) ? mode : "verify-full");
    }
    for (Setting setting : SETTINGS) {
      String value = takeValue(setting.parameter, setting.variable, properties, environment);
      if (value != null && !value.isEmpty()) {
        if (setting.property == null) {
          throw createUnsupported("%s (%s)".formatted(setting.parameter, setting.variable));
        }
        properties.putIfAbsent(setting.property.getName(), value);
        if (setting.parameter.equals(LOGIN_TIMEOUT)) {
          properties.put(LOGIN_TIMEOUT, value);
        }
      }
    }
    var _ = takeValue("target_session_attrs", "PGTARGETSESSIONATTRS", properties, environment);
    if ("random"
        .equals(takeValue("load_balance_hosts", "PGLOADBALANCEHOSTS", properties, environment))) {
      properties.putIfAbsent(PGProperty.LOAD_BALANCE_HOSTS.getName(), "true");
    }
    boolean hasTimeZone =
        !getSessionValue("PGTZ", "", environment).isEmpty()
            || TIME_ZONE_OPTION.matcher(properties.getOrDefault("options", "")).find();
    addSessionOptions(properties, environment, parameters.containsKey("options"));
    translateKeepalives(properties);
    for (String name : properties.keySet()) {
      if (PGProperty.forName(name) == null
          && !name.equals(LOGIN_TIMEOUT)
          && !KeepaliveSocketFactory.PARAMETERS.contains(name)) {
        throw createUnsupported(name);
      }
    }
    if (!hasTimeZone) {
      properties.put(DEFAULT_TIME_ZONE, "true");
    }
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    applyTlsDefaults(properties, Path.of(home, ".postgresql"));
    return Map.copyOf(properties);
  }

  /** Removes {@code parameter}, and returns its checked value or else that of {@code variable}. */
  private static @Nullable String takeValue(
      String parameter,
      String variable,
      Map<String, String> properties,
      Map<String, String> environment) {
    String value =
        properties.containsKey(parameter)
            ? properties.remove(parameter)
            : environment.get(variable);
    checkValue(parameter, value);
    return value;
  }

  /**
   * pgjdbc always sends the JVM's time zone, whereas libpq sends only PGTZ. On a coordinator,
   * {@code options} overrides the other startup parameters, and a later option an earlier one.
   */
  private static void addSessionOptions(
      Map<String, String> properties, Map<String, String> environment, boolean hasUrlOptions) {
    StringBuilder options =
        new StringBuilder(formatOption("TimeZone", getSessionValue("PGTZ", "UTC", environment)))
            .append(formatOption("DateStyle", getSessionValue("PGDATESTYLE", "ISO", environment)))
            .append(properties.getOrDefault("options", ""));
    String schema = properties.get(PGProperty.CURRENT_SCHEMA.getName());
    if (schema != null && !hasUrlOptions) {
      options.append(' ').append(formatOption("search_path", schema));
    }
    properties.put("options", options.toString());
  }

  private static String getSessionValue(
      String variable, String defaultValue, Map<String, String> environment) {
    String value = environment.getOrDefault(variable, "");
    return value.isEmpty() || value.equalsIgnoreCase("default") ? defaultValue : value;
  }

  private static String formatOption(String name, String value) {
    return "-c %s=%s ".formatted(name, value.replaceAll("[\\\\\\s]", "\\\\$0"));
  }

  private static void translateKeepalives(Map<String, String> properties) {
    for (String parameter : KeepaliveSocketFactory.PARAMETERS) {
      if (!properties.getOrDefault(parameter, "0").matches("\\d{1,9}")) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid %s value: \"%s\"; expected a nonnegative integer"
                .formatted(parameter, properties.get(parameter)));
      }
    }
    properties.putIfAbsent(
        PGProperty.SOCKET_FACTORY.getName(), KeepaliveSocketFactory.class.getName());
    boolean isEnabled = !"0".equals(properties.remove("keepalives"));
    properties.putIfAbsent(PGProperty.TCP_KEEP_ALIVE.getName(), String.valueOf(isEnabled));
  }

  private static void checkValue(String parameter, @Nullable String value) {
    List<String> allowedValues = VALUES_BY_PARAMETER.get(parameter);
    if (value != null && allowedValues != null && !allowedValues.contains(value)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid %s value: \"%s\"; expected one of %s"
              .formatted(parameter, value, allowedValues));
    }
  }

  private static void applyTlsDefaults(Map<String, String> properties, Path defaultDirectory) {
    if (!requiresTls(properties)
        && ("true".equals(properties.get("ssl"))
            || "direct".equals(properties.get(PGProperty.SSL_NEGOTIATION.getName())))) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "ssl=true and sslnegotiation=direct need an sslmode among " + TLS_MODES);
    }
    String rootCertificate =
        properties.computeIfAbsent(
            "sslrootcert", _ -> defaultDirectory.resolve("root.crt").toString());
    if (rootCertificate.equals("system")) {
      throw createUnsupported("sslrootcert=system");
    }
    if ("require".equals(properties.get("sslmode")) && hasRootCertificate(properties)) {
      properties.put("sslmode", "verify-ca");
    }
    Path revocationList = defaultDirectory.resolve("root.crl");
    if (hasRootCertificate(properties) && Files.exists(revocationList)) {
      throw createUnsupported("sslcrl (" + revocationList + ")");
    }
  }

  private static TrivetException createUnsupported(String setting) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED, "the connection setting " + setting + " is not supported");
  }
}
