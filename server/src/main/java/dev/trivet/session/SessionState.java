package dev.trivet.session;

/** The parts of one session, which its commands share. */
record SessionState(
    SessionManager manager,
    int processId,
    Client client,
    Settings settings,
    NamedObjects objects,
    TransactionState transaction,
    LoadLabelGuard labelGuard) {
  static SessionState create(
      SessionManager manager, int processId, Settings settings, Client client) {
    NamedObjects objects = new NamedObjects();
    LoadLabelGuard labelGuard = new LoadLabelGuard();
    TransactionState transaction =
        new TransactionState(
            manager.getServices().transactions(),
            settings,
            committed -> {
              objects.endTransaction(committed);
              labelGuard.endTransaction(committed, settings.getLoadLabel());
            });
    return new SessionState(manager, processId, client, settings, objects, transaction, labelGuard);
  }

  Services getServices() {
    return manager.getServices();
  }

  String getUserName() {
    return settings.getValue(SettingDefinitions.SESSION_USER);
  }
}
