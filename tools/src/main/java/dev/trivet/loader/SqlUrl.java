package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/** A libpq connection URL, which may list several hosts, in the form that pgjdbc takes. */
public record SqlUrl(String jdbcUrl, String user, @Nullable String password) {
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>[^:@/]+)(?::(?<password>[^@/]*))?@(?<hosts>[^@/?]+)"
              + "(?:/(?<database>[^?]+)?)?(?<query>\\?.*)?");

  /** Parses {@code url}. Without a password in it, PGPASSWORD or the pgpass file applies. */
  public static SqlUrl parse(String url) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches() || Pattern.compile("%(?!\\p{XDigit}{2})").matcher(url).find()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid URL: expected postgresql://user[:password]@host:port[,host:port]/trivet");
    }
    String password = matcher.group("password");
    return new SqlUrl(
        "jdbc:postgresql://%s/%s%s"
            .formatted(
                matcher.group("hosts"),
                matcher.group("database") == null ? "trivet" : matcher.group("database"),
                matcher.group("query") == null ? "" : matcher.group("query")),
        decodePercent(matcher.group("user")),
        password == null ? System.getenv("PGPASSWORD") : decodePercent(password));
  }

  /** Connects to the first host that answers. */
  public Connection connect() throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    if (password != null) {
      properties.setProperty("password", password);
    }
    return DriverManager.getConnection(jdbcUrl, properties);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return user + "@" + jdbcUrl;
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
