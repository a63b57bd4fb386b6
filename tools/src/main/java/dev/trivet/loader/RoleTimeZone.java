package dev.trivet.loader;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgArray;

/** pgjdbc always sends a time zone at login, which overrides the default of the role. */
public final class RoleTimeZone {
  private static final String SETTINGS_QUERY =
      "SELECT rolconfig FROM pg_catalog.pg_roles WHERE rolname = session_user"
          + " AND rolconfig IS NOT NULL";

  private RoleTimeZone() {}

  /** Gives {@code connection} the time zone of its role, unless {@code url} sets one. */
  public static void applyDefault(Connection connection, SqlUrl url) throws SQLException {
    if (!url.properties().containsKey(LibpqSettings.DEFAULT_TIME_ZONE)) {
      return;
    }
    BaseConnection driverConnection = connection.unwrap(BaseConnection.class);
    try (Statement statement = connection.createStatement()) {
      ResultSet row = statement.executeQuery(SETTINGS_QUERY);
      PgArray items =
          new PgArray(driverConnection, Oid.TEXT_ARRAY, row.next() ? row.getString(1) : "{}");
      for (String item : (String[]) requireNonNull(items.getArray())) {
        String[] parts = item.split("=", 2);
        if (parts[0].equalsIgnoreCase("TimeZone")) {
          statement.execute("SET TimeZone = '" + driverConnection.escapeLiteral(parts[1]) + "'");
        }
      }
    }
  }
}
