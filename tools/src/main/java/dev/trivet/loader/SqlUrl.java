package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/** A libpq connection URL, which may list several hosts, in the form that pgjdbc takes. */
public record SqlUrl(String jdbcUrl, Map<String, String> properties) {
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>[^:@/]+)(?::(?<password>[^@/]*))?@(?<hosts>[^@/?]+)"
              + "(?:/(?<database>[^?]+)?)?(?:\\?(?<query>.*))?");

  /** Parses {@code url}. libpq's environment variables and password file supply what it omits. */
  public static SqlUrl parse(String url) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches() || Pattern.compile("%(?!\\p{XDigit}{2})").matcher(url).find()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid URL: expected postgresql://user[:password]@host:port[,host:port]/trivet");
    }
    Map<String, String> parameters = new HashMap<>();
    parameters.put("user", decodePercent(matcher.group("user")));
    if (matcher.group("password") != null) {
      parameters.put("password", decodePercent(matcher.group("password")));
    }
    Pattern.compile("&")
        .splitAsStream(Objects.toString(matcher.group("query"), ""))
        .filter(parameter -> !parameter.isEmpty())
        .map(parameter -> parameter.split("=", 2))
        .forEach(
            parts ->
                parameters.put(
                    decodePercent(parts[0]), parts.length == 1 ? "true" : decodePercent(parts[1])));
    return new SqlUrl(
        "jdbc:postgresql://%s/%s"
            .formatted(
                matcher.group("hosts"), Objects.toString(matcher.group("database"), "trivet")),
        LibpqSettings.translate(parameters, System.getenv()));
  }

  /** Connects to the first host that answers. */
  public Connection connect() throws SQLException {
    Properties driverProperties = new Properties();
    driverProperties.putAll(properties);
    return DriverManager.getConnection(jdbcUrl, driverProperties);
  }

  public @Nullable String getPassword() {
    return properties.get("password");
  }

  /** Returns whether the settings forbid a plaintext connection. */
  boolean requiresTls() {
    return properties.getOrDefault("sslmode", "").matches("(?i)require|verify-.*")
        || "require".equalsIgnoreCase(properties.get("channelBinding"));
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return properties.get("user") + "@" + jdbcUrl;
  }

  private static String decodePercent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  /** Returns a JDBC error with its SQLSTATE and the server's own message. */
  public static TrivetException translateError(SQLException error) {
    SqlState state =
        Arrays.stream(SqlState.values())
            .filter(candidate -> candidate.getCode().equals(error.getSQLState()))
            .findAny()
            .orElse(SqlState.CONNECTION_FAILURE);
    String message =
        error instanceof PSQLException reported && reported.getServerErrorMessage() != null
            ? reported.getServerErrorMessage().getMessage()
            : error.getMessage();
    return new TrivetException(state, String.valueOf(message), error);
  }
}
