package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.HashMap;
import java.util.Map;

/** A session's prepared statements and portals. The unnamed one of each is replaced silently. */
final class NamedObjects {
  static final int MAX_STATEMENT_COUNT = 10_000;
  static final int MAX_PORTAL_COUNT = 100;

  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  void addStatement(String name, PreparedStatement statement) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    requireCapacity(name, statements.size(), MAX_STATEMENT_COUNT, "prepared statements");
    statements.put(name, statement);
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = statements.get(name);
    if (statement == null) {
      throw new TrivetException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void closeStatement(String name) {
    statements.remove(name);
  }

  void closeStatements() {
    statements.clear();
  }

  /** Throws unless {@link #addPortal} can take {@code name}. */
  void checkPortalName(String name) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    requireCapacity(name, portals.size(), MAX_PORTAL_COUNT, "open cursors");
  }

  void addPortal(String name, Portal portal) {
    checkPortalName(name);
    closePortal(name);
    portals.put(name, portal);
  }

  boolean hasPortal(String name) {
    return portals.containsKey(name);
  }

  Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new TrivetException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  void closePortals() {
    portals.values().forEach(Portal::close);
    portals.clear();
  }

  /** Closes the portals that do not outlive the transaction that has just ended. */
  void endTransaction(boolean committed) {
    Map.copyOf(portals)
        .forEach(
            (name, portal) -> {
              if (committed && portal.lifetime == Portal.Lifetime.SESSION_IF_COMMITTED) {
                portal.lifetime = Portal.Lifetime.SESSION;
              } else if (portal.lifetime != Portal.Lifetime.SESSION) {
                closePortal(name);
              }
            });
  }

  private static void requireCapacity(String name, int count, int limit, String description) {
    if (!name.isEmpty() && count >= limit) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + limit + " " + description);
    }
  }
}
