package dev.trivet.session;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.session.definition.TemporarySchema;
import dev.trivet.session.monitoring.ActivityTracker;
import dev.trivet.session.result.Client;
import dev.trivet.session.setting.Settings;

/** The parts of one session, which its commands share. */
public record SessionState(
    SessionManager manager,
    int processId,
    Login login,
    Client client,
    Settings settings,
    SessionMemory memory,
    NamedObjects objects,
    TransactionState transaction,
    LoadLabelGuard labelGuard,
    AccessLease accessLease,
    TemporarySchema temporarySchema,
    ActivityTracker activity) {
  static SessionState create(
      SessionManager manager, int processId, Login login, Settings settings, Client client) {
    SessionMemory memory = new SessionMemory(manager.getMemoryPool());
    NamedObjects objects = new NamedObjects(memory);
    LoadLabelGuard labelGuard =
        new LoadLabelGuard(settings, client, manager.getServices().catalog(), login.userId());
    TemporarySchema temporarySchema =
        new TemporarySchema(manager.getServices().transactions().getTemporarySchemas());
    TransactionState transaction =
        new TransactionState(
            manager.getServices().transactions(),
            settings,
            memory,
            objects,
            labelGuard,
            temporarySchema);
    return new SessionState(
        manager,
        processId,
        login,
        client,
        settings,
        memory,
        objects,
        transaction,
        labelGuard,
        new AccessLease(manager.getServices(), login),
        temporarySchema,
        new ActivityTracker());
  }

  public Services getServices() {
    return manager.getServices();
  }

  /** Closes the portals, rolls the transaction back, and drops the temporary relations. */
  void releaseResources() {
    try {
      objects.closePortals();
      transaction.rollback();
    } finally {
      temporarySchema.close();
      memory.close();
    }
  }

  String getUserName() {
    return login.userName();
  }

  /** Needs no quorum, so it sees a revocation only once this coordinator has applied it. */
  public void checkLocalAccess() {
    login.checkAccess(getServices().catalog().getLocalState());
  }

  /**
   * Returns the access of the transaction's current statement, whose snapshot is {@code visible}.
   * Also brings the user's limits up to date.
   */
  public AccessControl createAccess(CatalogState visible, String roleName) {
    Transaction current = transaction.getTransaction();
    CatalogState base = current.getCommittedState();
    CatalogState latest = base;
    if (transaction.isRepeatableRead()) {
      try (CatalogSnapshot snapshot = getServices().catalog().openSnapshot()) {
        latest = snapshot.getState();
      }
    }
    getServices().loginGuard().checkLease(login.getUser(latest));
    settings.updateLimits(latest.listMemberRoles(login.userId()));
    return login.createAccess(
        new AccessControl.States(visible, base, latest, temporarySchema.getId()),
        roleName,
        current::addPrecondition);
  }
}
