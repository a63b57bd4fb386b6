package dev.trivet.session;

/** The parts of one session, which its commands share. */
record SessionState(
    SessionManager manager,
    int processId,
    Login login,
    Client client,
    Settings settings,
    SessionMemory memory,
    NamedObjects objects,
    TransactionState transaction,
    LoadLabelGuard labelGuard,
    AccessLease accessLease) {
  static SessionState create(
      SessionManager manager, int processId, Login login, Settings settings, Client client) {
    SessionMemory memory = new SessionMemory(manager.getMemoryPool());
    NamedObjects objects = new NamedObjects(memory);
    LoadLabelGuard labelGuard =
        new LoadLabelGuard(settings, client, manager.getServices().catalog());
    TransactionState transaction =
        new TransactionState(
            manager.getServices().transactions(), settings, memory, objects, labelGuard);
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
        new AccessLease(manager.getServices().catalog(), login));
  }

  Services getServices() {
    return manager.getServices();
  }

  String getUserName() {
    return login.userName();
  }

  /** Needs no quorum, so it sees a revocation only once this coordinator has applied it. */
  void checkLocalAccess() {
    login.checkAccess(getServices().catalog().getLocalState());
  }
}
