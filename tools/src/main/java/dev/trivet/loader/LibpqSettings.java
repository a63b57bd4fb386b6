package dev.trivet.loader;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
          new Setting("requiressl", "PGREQUIRESSL", null),
          new Setting("sslcertmode", "PGSSLCERTMODE", null),
          new Setting("sslcrl", "PGSSLCRL", null),
          new Setting("sslcrldir", "PGSSLCRLDIR", null),
          new Setting("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", null),
          new Setting("service", "PGSERVICE", null));

  /** Marks a connectTimeout that has libpq's meaning. pgjdbc ignores this property. */
  static final String LOGIN_TIMEOUT = "connect_timeout";

  private static final List<String> TLS_MODES = List.of("require", "verify-ca", "verify-full");

  /** libpq refuses any other value, also an empty one. */
  private static final Map<String, List<String>> VALUES_BY_PARAMETER =
      Map.of(
          "ssl", List.of("true", "false"),
          "sslmode", List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full"),
          "sslnegotiation", List.of("postgres", "direct"),
          "channel_binding", List.of("disable", "prefer", "require"),
          "gssencmode", List.of("disable", "prefer", "require"));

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
      String parameter = properties.remove(setting.parameter);
      String value = parameter != null ? parameter : environment.get(setting.variable);
      checkValue(setting.parameter, value);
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
    translateKeepalives(properties);
    for (String name : properties.keySet()) {
      if (PGProperty.forName(name) == null && !name.equals(LOGIN_TIMEOUT)) {
        throw createUnsupported(name);
      }
    }
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    applyTlsDefaults(properties, Path.of(home, ".postgresql"));
    return Map.copyOf(properties);
  }

  /** pgjdbc uses the kernel's intervals. {@link CoordinatorWatchdog} ends a load's wait sooner. */
  private static void translateKeepalives(Map<String, String> properties) {
    List.of("keepalives_idle", "keepalives_interval", "keepalives_count")
        .forEach(properties::remove);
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
