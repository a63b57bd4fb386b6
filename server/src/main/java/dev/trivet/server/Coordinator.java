package dev.trivet.server;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.catalog.User;
import dev.trivet.catalog.raft.RaftCatalog;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.maintenance.DiskRecordService;
import dev.trivet.coordinator.maintenance.LeaderIsolationMonitor;
import dev.trivet.coordinator.maintenance.LeaderLinkMonitor;
import dev.trivet.coordinator.maintenance.LegacyDirectoryVerifier;
import dev.trivet.coordinator.maintenance.Maintenance;
import dev.trivet.coordinator.maintenance.RollbackGuard;
import dev.trivet.coordinator.membership.ClockGuard;
import dev.trivet.coordinator.membership.CoordinatorLease;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.MembershipService;
import dev.trivet.coordinator.membership.StallDetector;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.query.QueryRunner;
import dev.trivet.coordinator.transaction.Transactions;
import dev.trivet.io.Clock;
import dev.trivet.io.network.Tls;
import dev.trivet.io.network.Transport;
import dev.trivet.node.Node;
import dev.trivet.node.NodeConfig;
import dev.trivet.node.NodeConfig.CoordinatorOptions;
import dev.trivet.node.NodeMessages.ClusterStatus;
import dev.trivet.node.NodeMessages.GetPlacementWarnings;
import dev.trivet.node.NodeMessages.GetStatus;
import dev.trivet.node.NodeMessages.PlacementWarnings;
import dev.trivet.node.NodeProcess;
import dev.trivet.node.NodeState;
import dev.trivet.pgwire.PgServer;
import dev.trivet.reuse.ResultCache;
import dev.trivet.session.LoginGuard;
import dev.trivet.session.Services;
import dev.trivet.session.SessionManager;
import dev.trivet.session.monitoring.HistoryService;
import dev.trivet.session.monitoring.RackWarnings;
import dev.trivet.session.statement.DetachedQuery;
import dev.trivet.web.WebServer;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.stream.Collectors;

/** A running coordinator: a member of the catalog that serves clients. Several can share a JVM. */
public final class Coordinator implements AutoCloseable {
  private final Node node;
  private final Membership membership;
  private final StallDetector stalls;
  private final RaftCatalog catalog;
  private final RollbackGuard rollbackGuard;
  private final Transactions transactions;
  private final AdmissionService admission;
  private final SessionManager sessions;
  private final int sqlPort;

  private Coordinator(Node node, CoordinatorOptions options) {
    this.node = node;
    NodeConfig config = node.getConfig();
    Transport transport = node.getTransport();
    String adminPassword = Node.readPassword(options.adminPasswordFile());
    membership =
        node.addService(new MembershipService(transport, config.timing(), options.workerCount()))
            .getMembership();
    stalls =
        node.addService(new StallDetector(transport, membership, config.timing().failureTimeout()));
    catalog =
        node.addService(
            new RaftCatalog(
                transport,
                node.getDisks().getFirst(),
                node.getClock(),
                config.getCoordinatorIds(),
                config.timing().failureTimeout()));
    catalog.setClock(node.addService(new ClockGuard(node, membership)));
    rollbackGuard = node.addService(new RollbackGuard(node, catalog, membership));
    CoordinatorLease lease =
        node.addService(
            new CoordinatorLease(
                transport,
                membership,
                config.getCoordinatorIds(),
                config.timing(),
                () -> catalog.getLocalState().placement(),
                node.getFence()::fetchReplaced,
                System::nanoTime,
                node.getClock()::getEpochMillis));
    catalog.setLeaseChecks(
        quorum -> lease.createSnapshotCheck(() -> node.getFence().isAnyReplaced(quorum)));
    node.addService(new LeaderIsolationMonitor(node, catalog, membership));
    node.addService(new LeaderLinkMonitor(node, catalog, membership));
    LoginGuard.registerHandlers(transport, catalog);
    DiskRecordService.registerHandlers(transport, node.getDisks().getFirst(), catalog);
    node.addService(new LegacyDirectoryVerifier(node, catalog, membership));
    FailureDiagnoser diagnoser = new FailureDiagnoser(node, membership);
    transactions = new Transactions(catalog, membership, diagnoser, node);
    node.addService(
        new Maintenance(
            node,
            catalog,
            membership,
            lease,
            transactions,
            options.workerCount(),
            () ->
                User.createAdministrator(
                    options.adminUser(), PasswordVerifier.create(adminPassword).format())));
    admission =
        node.addService(
            new AdmissionService(
                transport,
                node.getClock(),
                config.getCoordinatorIds(),
                config.timing(),
                catalog::findLeaderId));
    QueryRunner queryRunner =
        new QueryRunner(
            transport,
            node.getClock(),
            membership,
            stalls,
            diagnoser,
            admission,
            node.getDisks().getFirst());
    sessions =
        node.addService(
            new SessionManager(
                new Services(
                    catalog,
                    transactions,
                    queryRunner,
                    ResultCache.createForHeap(Runtime.getRuntime().maxMemory()),
                    membership,
                    new LoginGuard(lease, node.getDisks().getFirst(), node.getClock()),
                    transport,
                    config.coordinators())));
    InetSocketAddress sqlAddress = new InetSocketAddress(config.listenHost(), options.sqlPort());
    Tls tls = config.tls();
    SslContext tlsContext = tls == null ? null : tls.getServerContext();
    sqlPort = node.addService(new PgServer(sqlAddress, sessions, tlsContext)).getPort();
    node.addService(
        new WebServer(
            new InetSocketAddress(config.listenHost(), options.webPort()), sessions, tlsContext));
    node.addService(
        new HistoryService(
            sessions.getServices(),
            sessions.getQueryHistory(),
            options.historyInterval(),
            node.getDisks().getFirst(),
            sql -> DetachedQuery.readStoredColumn(sessions, sql)));
    node.setDrainAction(
        () -> {
          sessions.drainSessions();
          HistoryService.flushCoordinators(sessions.getServices());
        });
    transport.register(GetStatus.class, _ -> getStatus());
    transport.register(
        GetPlacementWarnings.class,
        _ -> new PlacementWarnings(RackWarnings.checkWorkers(sessions.getServices())));
  }

  /** Runs the coordinator that the TOML file {@code arguments[0]} configures. */
  public static void main(String[] arguments) {
    NodeProcess.runNode(arguments, config -> start(config).node);
  }

  /** Starts a coordinator and returns before it has caught up. */
  public static Coordinator start(NodeConfig config) {
    return start(config, Clock.getSystemClock());
  }

  /** Like {@link #start(NodeConfig)}, for a coordinator whose commits read {@code clock}. */
  public static Coordinator start(NodeConfig config, Clock clock) {
    CoordinatorOptions options = config.coordinatorOptions();
    if (options == null) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "node_id = \"%s\"; expected one of the coordinators %s"
              .formatted(config.getNodeId(), config.getCoordinatorIds()));
    }
    return Node.assemble(config, clock, node -> new Coordinator(node, options));
  }

  public Node getNode() {
    return node;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Membership getMembership() {
    return membership;
  }

  public AdmissionService getAdmission() {
    return admission;
  }

  public SessionManager getSessions() {
    return sessions;
  }

  public Transactions getTransactions() {
    return transactions;
  }

  /** Returns this coordinator's own view. It needs no quorum. */
  public ClusterStatus getStatus() {
    NodeState state =
        catalog.isReady() && !catalog.isDiskStalled() && rollbackGuard.hasChecked()
            ? NodeState.READY
            : NodeState.CATCHING_UP;
    return new ClusterStatus(
        sessions.isDraining() ? NodeState.DRAINING : state,
        catalog.isLeader(),
        sqlPort,
        membership.getWorkers().stream()
            .collect(Collectors.toMap(WorkerStatus::getNodeId, WorkerStatus::state)),
        membership.getDeclaredFailureCount(),
        stalls.getStallCount(),
        node.getConfig().address().rack());
  }

  @Override
  public void close() {
    node.close();
  }
}
