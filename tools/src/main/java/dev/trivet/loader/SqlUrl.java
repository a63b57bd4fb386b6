package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.hostchooser.CandidateHost;
import org.postgresql.hostchooser.HostChooserFactory;
import org.postgresql.hostchooser.HostRequirement;
import org.postgresql.util.HostSpec;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A libpq connection URL, which may list several hosts, in the form that pgjdbc takes. */
public record SqlUrl(String jdbcUrl, Map<String, String> properties) {
  private static final String JDBC_PREFIX = "jdbc:postgresql://";
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>[^:@/]+)(?::(?<password>[^@/]*))?@(?<hosts>[^@/?]+)"
              + "(?:/(?<database>[^?]+)?)?(?:\\?(?<query>.*))?");

  /** A coordinator ends a login after this time too. */
  private static final int DEFAULT_LOGIN_TIMEOUT_SECONDS = 30;

  /** Parses {@code url}. libpq's environment variables and password file supply what it omits. */
  public static SqlUrl parse(String url) {
    return parse(url, System.getenv());
  }

  static SqlUrl parse(String url, Map<String, String> environment) {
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
    String hosts = matcher.group("hosts");
    String port = environment.getOrDefault("PGPORT", "");
    // libpq takes PGPORT only for a URL with one host and no port.
    if (!port.isEmpty() && !hosts.contains(",") && !hosts.matches(".*:\\d+")) {
      if (!port.matches("\\d{1,5}")) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE, "invalid PGPORT value: \"%s\"".formatted(port));
      }
      hosts += ":" + port;
    }
    String database = environment.getOrDefault("PGDATABASE", "");
    String encodedDatabase =
        Objects.toString(
            matcher.group("database"),
            database.isEmpty() ? "trivet" : URLEncoder.encode(database, UTF_8));
    return new SqlUrl(
        JDBC_PREFIX + hosts + "/" + encodedDatabase,
        LibpqSettings.translate(parameters, environment));
  }

  /** Returns this URL with {@code seconds} as the limit of every wait, whatever limits it had. */
  SqlUrl withTimeouts(int seconds) {
    Map<String, String> limited = new HashMap<>(properties);
    limited.remove(PGProperty.LOGIN_TIMEOUT.getName());
    limited.put(PGProperty.CONNECT_TIMEOUT.getName(), String.valueOf(seconds));
    limited.put(PGProperty.SOCKET_TIMEOUT.getName(), String.valueOf(seconds));
    limited.put(PGProperty.SSL_RESPONSE_TIMEOUT.getName(), String.valueOf(seconds * 1000));
    return new SqlUrl(jdbcUrl, limited);
  }

  /**
   * Returns {@code url} with libpq's timeouts for a login and for a machine that stops replying.
   */
  public static String addTimeouts(String url) {
    return url
        + (url.contains("?") ? "&" : "?")
        + "connect_timeout=10&keepalives_idle=10&keepalives_interval=5";
  }

  /** Connects to the first host that answers. */
  public Connection connect() throws SQLException {
    if (LibpqSettings.requiresTls(properties) || !LibpqSettings.hasRootCertificate(properties)) {
      return openConnection(Map.of());
    }
    // pgjdbc's optional TLS ignores the root certificate. libpq's is verified, or else not used.
    try {
      return openConnection(Map.of("sslmode", "verify-ca"));
    } catch (SQLException tlsError) {
      if (!isConnectionFailure(tlsError)) {
        throw tlsError;
      }
      try {
        return openConnection(Map.of("sslmode", "disable"));
      } catch (SQLException error) {
        throw new SQLException(
            tlsError.getMessage() + "; without TLS: " + error.getMessage(),
            error.getSQLState(),
            error);
      }
    }
  }

  /**
   * libpq's connect_timeout covers each host's login. pgjdbc's covers only the TCP handshake, which
   * the kernel of a frozen process completes, so it also limits each read until the login ends.
   */
  private Connection openConnection(Map<String, String> overrides) throws SQLException {
    Properties driverProperties = new Properties();
    driverProperties.putAll(properties);
    driverProperties.putAll(overrides);
    int socketTimeoutSeconds = PGProperty.SOCKET_TIMEOUT.getInt(driverProperties);
    if (properties.containsKey(LibpqSettings.LOGIN_TIMEOUT)) {
      PGProperty.SOCKET_TIMEOUT.set(
          driverProperties, PGProperty.CONNECT_TIMEOUT.getInt(driverProperties));
    } else if (socketTimeoutSeconds <= 0) {
      PGProperty.SOCKET_TIMEOUT.set(driverProperties, DEFAULT_LOGIN_TIMEOUT_SECONDS);
    }
    Connection connection = connectToAnyHost(driverProperties);
    connection.setNetworkTimeout(
        Runnable::run, Math.clamp(socketTimeoutSeconds * 1000L, 0, Integer.MAX_VALUE));
    return connection;
  }

  /**
   * Tries the hosts in pgjdbc's order, but each in its own call. pgjdbc spends one connectTimeout
   * on all hosts of a URL, so a silent one would leave the next 1 ms.
   */
  private Connection connectToAnyHost(Properties driverProperties) throws SQLException {
    String databasePath = getDatabasePath();
    Iterator<CandidateHost> hosts =
        HostChooserFactory.createHostChooser(parseHosts(), HostRequirement.any, driverProperties)
            .iterator();
    while (true) {
      try {
        return DriverManager.getConnection(
            JDBC_PREFIX + hosts.next().hostSpec + databasePath, driverProperties);
      } catch (SQLException error) {
        if (!hosts.hasNext()) {
          throw error;
        }
      }
    }
  }

  /** Returns this URL without the host of {@code connection}, unless no other would remain. */
  Optional<SqlUrl> excludeHost(Connection connection) throws SQLException {
    String databasePath = getDatabasePath();
    String connectedUrl = connection.getMetaData().getURL();
    String hosts =
        Arrays.stream(parseHosts())
            .map(HostSpec::toString)
            .filter(host -> !connectedUrl.startsWith(JDBC_PREFIX + host + "/"))
            .collect(Collectors.joining(","));
    return hosts.isEmpty()
        ? Optional.empty()
        : Optional.of(new SqlUrl(JDBC_PREFIX + hosts + databasePath, properties));
  }

  private String getDatabasePath() {
    return jdbcUrl.substring(jdbcUrl.indexOf('/', JDBC_PREFIX.length()));
  }

  private HostSpec[] parseHosts() {
    Properties parsed = Driver.parseURL(jdbcUrl, null);
    if (parsed == null) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid host, port or database in " + jdbcUrl);
    }
    String[] hosts = requireNonNull(PGProperty.PG_HOST.getOrDefault(parsed)).split(",", -1);
    String[] ports = requireNonNull(PGProperty.PG_PORT.getOrDefault(parsed)).split(",", -1);
    return IntStream.range(0, hosts.length)
        .mapToObj(index -> new HostSpec(hosts[index], Integer.parseInt(ports[index])))
        .toArray(HostSpec[]::new);
  }

  public @Nullable String getPassword() {
    return properties.get("password");
  }

  /** Returns whether the settings forbid a plaintext connection. */
  boolean requiresTls() {
    return LibpqSettings.requiresTls(properties)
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

  static boolean isConnectionFailure(SQLException error) {
    return String.valueOf(error.getSQLState()).startsWith("08");
  }

  /** Returns a JDBC error with its SQLSTATE and the server's own message and detail. */
  public static TrivetException translateError(SQLException error) {
    SqlState state =
        Arrays.stream(SqlState.values())
            .filter(candidate -> candidate.getCode().equals(error.getSQLState()))
            .findAny()
            .orElse(SqlState.CONNECTION_FAILURE);
    ServerErrorMessage report =
        error instanceof PSQLException reported ? reported.getServerErrorMessage() : null;
    if (report == null) {
      return new TrivetException(state, String.valueOf(error.getMessage()), error);
    }
    String detail = report.getDetail() == null ? "" : ": " + report.getDetail();
    return new TrivetException(state, report.getMessage() + detail, error);
  }
}
