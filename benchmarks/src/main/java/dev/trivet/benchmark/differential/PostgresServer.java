package dev.trivet.benchmark.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.cluster.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A private instance of Debian's PostgreSQL, as the reference for results. It sorts by code point,
 * and takes letter case and character classes from the C library's {@code C.UTF-8}. For common
 * letters those equal PostgreSQL 17's built-in ones, and {@code UnicodeTest} covers the others.
 */
public final class PostgresServer implements Reference {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final String USER = "postgres";
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory;
  private final int port;
  private final Thread shutdownHook = new Thread(this::stopAtShutdown);
  private final String password = UUID.randomUUID().toString();

  private PostgresServer(Path directory, int port) {
    this.directory = directory;
    this.port = port;
  }

  /** Starts a server in a new temporary directory, which {@link #close} deletes. */
  public static PostgresServer start() throws IOException {
    PostgresServer server =
        new PostgresServer(Files.createTempDirectory("postgres"), findFreePort());
    server.initialize();
    Runtime.getRuntime().addShutdownHook(server.shutdownHook);
    return server;
  }

  /**
   * Defines the aggregates that PostgreSQL 15 lacks. Its own {@code any_value} hides this one from
   * version 16. This {@code approx_count_distinct} is exact, as Trivet's is for small counts.
   */
  public static void defineAggregates(Connection connection) throws SQLException {
    Jdbc.execute(
        connection,
        """
        CREATE FUNCTION keep_first(anyelement, anyelement) RETURNS anyelement
          LANGUAGE sql STRICT AS 'SELECT $1';
        CREATE AGGREGATE any_value(anyelement) (SFUNC = keep_first, STYPE = anyelement);
        CREATE FUNCTION count_distinct(anycompatiblearray) RETURNS bigint
          LANGUAGE sql AS 'SELECT count(DISTINCT element) FROM unnest($1) element';
        CREATE AGGREGATE approx_count_distinct(anycompatible)
          (SFUNC = array_append, STYPE = anycompatiblearray, FINALFUNC = count_distinct)
        """);
  }

  @Override
  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
  }

  /** Returns the URL for libpq clients, with the password. */
  public String getUrl() {
    return "postgresql://%s:%s@127.0.0.1:%d/postgres".formatted(USER, password, port);
  }

  @Override
  public void close() throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopServer();
  }

  /** The server is a daemon, which would outlive an interrupted run. */
  private void stopAtShutdown() {
    try {
      stopServer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopServer() throws IOException {
    runProgram("pg_ctl", "stop", "-D", "data", "-m", "immediate");
    Directories.deleteRecursively(directory);
  }

  private void initialize() throws IOException {
    Files.writeString(directory.resolve("password"), password);
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(USER));
    }
    runProgram(
        "initdb",
        "-D",
        "data",
        "-U",
        USER,
        "--auth=scram-sha-256",
        "--pwfile=password",
        "--locale=C",
        "--lc-ctype=C.UTF-8",
        "-E",
        "UTF8",
        "--no-sync");
    String options = "-h 127.0.0.1 -p %d -k '' -F -c jit=off".formatted(port);
    runProgram("pg_ctl", "start", "-w", "-D", "data", "-l", "log", "-o", options);
  }

  private void runProgram(String program, String... arguments) throws IOException {
    // PostgreSQL refuses to run as root.
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", USER, "--") : List.of());
    try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
      command.add(
          versions
              .max(Comparator.naturalOrder())
              .orElseThrow()
              .resolve("bin")
              .resolve(program)
              .toString());
    }
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed: " + output);
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
