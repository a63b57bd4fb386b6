package dev.trivet.loader;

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

  private LibpqSettings() {}

  /** Returns the properties. A parameter overrides its variable, and may have pgjdbc's name. */
  static Map<String, String> translate(
      Map<String, String> parameters, Map<String, String> environment) {
    Map<String, String> properties = new HashMap<>(parameters);
    for (Setting setting : SETTINGS) {
      String parameter = properties.remove(setting.parameter);
      String value = parameter != null ? parameter : environment.get(setting.variable);
      if (value != null && !value.isEmpty()) {
        if (setting.property == null) {
          throw createUnsupported("%s (%s)".formatted(setting.parameter, setting.variable));
        }
        properties.putIfAbsent(setting.property.getName(), value);
      }
    }
    for (String name : properties.keySet()) {
      if (PGProperty.forName(name) == null) {
        throw createUnsupported(name);
      }
    }
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    applyTlsDefaults(properties, Path.of(home, ".postgresql"));
    return Map.copyOf(properties);
  }

  private static void applyTlsDefaults(Map<String, String> properties, Path defaultDirectory) {
    if ("true".equals(properties.get("ssl"))) {
      properties.putIfAbsent("sslmode", "verify-full");
    }
    String rootCertificate =
        properties.computeIfAbsent(
            "sslrootcert", _ -> defaultDirectory.resolve("root.crt").toString());
    if (rootCertificate.equals("system")) {
      throw createUnsupported("sslrootcert=system");
    }
    // libpq verifies the server whenever it has a root certificate.
    if ("require".equals(properties.get("sslmode")) && Files.exists(Path.of(rootCertificate))) {
      properties.put("sslmode", "verify-ca");
    }
    Path revocationList = defaultDirectory.resolve("root.crl");
    if (properties.getOrDefault("sslmode", "").startsWith("verify")
        && Files.exists(revocationList)) {
      throw createUnsupported("sslcrl (" + revocationList + ")");
    }
  }

  private static TrivetException createUnsupported(String setting) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED, "the connection setting " + setting + " is not supported");
  }
}
