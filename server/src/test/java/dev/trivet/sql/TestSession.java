package dev.trivet.sql;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogState;
import dev.trivet.sql.binder.SessionContext;
import dev.trivet.sql.binder.VirtualTables;
import java.time.Instant;
import java.util.Optional;

/** A session without settings or system tables. */
public enum TestSession implements SessionContext {
  INSTANCE;

  @Override
  public String getUserName() {
    return "analyst";
  }

  @Override
  public AccessControl getAccess() {
    return AccessControl.createUnrestricted(CatalogState.EMPTY);
  }

  @Override
  public String getDatabaseName() {
    return "trivet";
  }

  @Override
  public String getVersion() {
    return "Trivet";
  }

  @Override
  public int getProcessId() {
    return 1;
  }

  @Override
  public Instant getTransactionStartTime() {
    return Instant.parse("2026-03-01T12:00:00Z");
  }

  @Override
  public Optional<String> findSetting(String name) {
    return Optional.empty();
  }

  @Override
  public VirtualTables getVirtualTables() {
    return (_, _) -> Optional.empty();
  }
}
