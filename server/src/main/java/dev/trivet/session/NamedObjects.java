package dev.trivet.session;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.session.result.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A session's prepared statements and portals. The unnamed one of each is replaced silently. */
public final class NamedObjects {
  static final int MAX_STATEMENT_COUNT = 10_000;
  static final int MAX_PORTAL_COUNT = 100;

  /** The memory of a parameter's or a result column's description. */
  static final long ELEMENT_BYTES = 128;

  private record Entry(PreparedStatement statement, MemoryReservation memory) {}

  private final SessionMemory memory;
  private final Map<String, Entry> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private final List<Portal> runningPortals = new ArrayList<>();
  private long addedPortalCount;

  NamedObjects(SessionMemory memory) {
    this.memory = memory;
  }

  public void addStatement(String name, PreparedStatement statement) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    requireCapacity(name, statements, MAX_STATEMENT_COUNT, "prepared statements");
    closeStatement(name);
    int columnCount = statement.columns() == null ? 0 : statement.columns().size();
    long bytes =
        2L * name.length()
            + ELEMENT_BYTES * (1 + statement.parameterTypes().size() + columnCount)
            + (statement.parsed() == null ? 0 : statement.parsed().estimateRetainedBytes());
    statements.put(name, new Entry(statement, memory.reserveBytes(bytes, "a prepared statement")));
  }

  public PreparedStatement getStatement(String name) {
    Entry entry = statements.get(name);
    if (entry == null) {
      throw new TrivetException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return entry.statement;
  }

  public void closeStatement(String name) {
    Entry entry = statements.remove(name);
    if (entry != null) {
      entry.memory.close();
    }
  }

  public void closeStatements() {
    statements.values().forEach(entry -> entry.memory.close());
    statements.clear();
  }

  /** Throws unless {@link #addPortal} can take {@code name}. */
  public void checkPortalName(String name) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    requireCapacity(name, portals, MAX_PORTAL_COUNT, "open cursors");
  }

  /** Takes over {@code portal}, and closes it if it throws. */
  public void addPortal(String name, Portal portal) {
    try {
      checkPortalName(name);
      portal.addBytes(2L * name.length());
    } catch (TrivetException error) {
      portal.close();
      throw error;
    }
    closePortal(name);
    portal.sequenceNumber = addedPortalCount++;
    portals.put(name, portal);
  }

  long getAddedPortalCount() {
    return addedPortalCount;
  }

  /** Returns a portal that the current statement advances, and that fails if the statement does. */
  public Portal beginPortalRun(String name) {
    Portal portal = getPortal(name);
    Result result = portal.getResult();
    if (portal.hasFailed || (result != null && result.rows() == null)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "portal \"%s\" cannot be run: it has %s"
              .formatted(name, portal.hasFailed ? "failed" : "completed"));
    }
    runningPortals.add(portal);
    return portal;
  }

  void endPortalRuns(boolean hasFailed) {
    runningPortals.forEach(portal -> portal.hasFailed = hasFailed);
    runningPortals.clear();
  }

  void closePortalsFrom(long firstSequenceNumber) {
    List.copyOf(portals.keySet()).stream()
        .filter(name -> getPortal(name).sequenceNumber >= firstSequenceNumber)
        .forEach(this::closePortal);
  }

  public boolean hasPortal(String name) {
    return portals.containsKey(name);
  }

  public Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new TrivetException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return portal;
  }

  public void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  public void closePortals() {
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

  private static void requireCapacity(
      String name, Map<String, ?> objects, int limit, String description) {
    int count = objects.size() - (objects.containsKey("") ? 1 : 0);
    if (!name.isEmpty() && count >= limit) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + limit + " " + description);
    }
  }
}
