package dev.trivet.session.state;

import dev.trivet.coordinator.Services;
import dev.trivet.session.login.Login;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Client;
import dev.trivet.session.settings.Settings;

/** The parts of one session, which its commands share. */
public record SessionState(
    SessionEnvironment environment,
    int processId,
    Login login,
    Client client,
    Settings settings,
    SessionMemory memory,
    NamedObjects objects,
    TransactionState transaction,
    LoadLabelGuard labelGuard,
    TemporarySchema temporarySchema) {
  public static SessionState create(
      SessionEnvironment environment,
      int processId,
      Login login,
      Settings settings,
      Client client) {
    SessionMemory memory = new SessionMemory(environment.getMemoryPool());
    NamedObjects objects = new NamedObjects(memory);
    LoadLabelGuard labelGuard = new LoadLabelGuard();
    TemporarySchema temporarySchema =
        new TemporarySchema(environment.getServices().transactions().getTemporarySchemas());
    TransactionState transaction =
        new TransactionState(
            environment.getServices().getClock(),
            environment.getServices().transactions(),
            settings,
            memory,
            committed -> {
              objects.endTransaction(committed);
              temporarySchema.endTransaction(committed);
              labelGuard.endTransaction(committed, settings.getLoadLabel());
            });
    return new SessionState(
        environment,
        processId,
        login,
        client,
        settings,
        memory,
        objects,
        transaction,
        labelGuard,
        temporarySchema);
  }

  public Services getServices() {
    return environment.getServices();
  }

  public QueryRecord createQueryRecord(String sql, Runnable canceller) {
    String coordinatorId = getServices().transport().getNodeId();
    return new QueryRecord(
        environment.getQueryLog(),
        getServices().getClock(),
        coordinatorId,
        processId,
        login,
        sql,
        canceller);
  }

  public String getUserName() {
    return login.userName();
  }

  /** Needs no quorum, so it sees a revocation only once this coordinator has applied it. */
  public void checkLocalAccess() {
    login.checkAccess(getServices().catalog().getLocalState());
  }
}
