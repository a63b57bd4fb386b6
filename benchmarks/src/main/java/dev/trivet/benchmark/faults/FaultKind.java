package dev.trivet.benchmark.faults;

/** The faults of a schedule. */
public enum FaultKind {
  KILL_WORKER(Scope.WORKER),
  FREEZE_WORKER(Scope.WORKER),
  PARTITION_WORKER(Scope.WORKER),
  CUT_WORKER_OUTGOING(Scope.WORKER),
  CUT_WORKER_INCOMING(Scope.WORKER),
  CUT_WORKER_DATA_PATH(Scope.WORKER),
  DELAY_WORKER(Scope.WORKER),
  WORKER_POWER_LOSS(Scope.WORKER),
  EMPTY_WORKER_DISK(Scope.WORKER),
  OLD_WORKER_DISK(Scope.WORKER),
  FULL_DISK(Scope.WORKER),
  /** One disk fails, and is then replaced by an empty one. */
  FAILED_DISK(Scope.WORKER),
  /** Always a schedule's last fault, since a section has one good copy until it is read. */
  FLIPPED_BYTE(Scope.WORKER),
  /** The worker is retired, and comes back empty as a new member. */
  REPLACE_WORKER(Scope.WORKER),
  /** Strikes while a worker is retired or added, or while the buckets split. */
  KILL_WORKER_DURING_MOVE(Scope.WORKER),
  KILL_COORDINATOR_DURING_MOVE(Scope.COORDINATOR),
  KILL_COORDINATOR(Scope.COORDINATOR),
  FREEZE_COORDINATOR(Scope.COORDINATOR),
  PARTITION_COORDINATOR(Scope.COORDINATOR),
  CUT_COORDINATOR_OUTGOING(Scope.COORDINATOR),
  CUT_COORDINATOR_INCOMING(Scope.COORDINATOR),
  DELAY_COORDINATOR(Scope.COORDINATOR),
  EMPTY_COORDINATOR_DISK(Scope.COORDINATOR),
  OLD_COORDINATOR_DISK(Scope.COORDINATOR),
  KILL_TWO_WORKERS(Scope.TWO_WORKERS),
  KILL_TWO_COORDINATORS(Scope.TWO_COORDINATORS),
  POWER_LOSS(Scope.ALL_NODES),
  /** Loses exactly the loads that were acknowledged with only one synced copy. */
  POWER_LOSS_AND_EMPTY_DISK(Scope.ALL_NODES),
  /** Only what one worker sends to one other is lost: everything, or only the data. */
  CUT_ONE_CONNECTION(Scope.WORKER),
  FULL_COORDINATOR_DISK(Scope.COORDINATOR),
  /** The coordinator restarts with one inverted byte in a file of its catalog. */
  FLIPPED_COORDINATOR_BYTE(Scope.COORDINATOR),
  /** The worker's spills, fragment outputs, mirrors and staged rows are corrupted continually. */
  CORRUPT_TEMPORARY_FILES(Scope.WORKER),
  /** The worker restarts on the directories of a worker with its id in another cluster. */
  WORKER_DISK_OF_OTHER_CLUSTER(Scope.WORKER),
  /** The worker restarts on its directories from before the cluster was restored from a backup. */
  WORKER_DISK_OF_OTHER_HISTORY(Scope.WORKER),
  /** The delay prolongs the last steps of queries, so that the kill finds them past checkpoints. */
  KILL_DELAYED_WORKER(Scope.WORKER);

  /** The nodes that a fault strikes. */
  enum Scope {
    WORKER,
    COORDINATOR,
    TWO_WORKERS,
    TWO_COORDINATORS,
    ALL_NODES;

    /** Returns whether any statement may fail. */
    boolean isOutage() {
      return this != WORKER && this != COORDINATOR;
    }
  }

  private final Scope scope;

  FaultKind(Scope scope) {
    this.scope = scope;
  }

  Scope getScope() {
    return scope;
  }

  /** Returns whether the fault strikes one node, and needs no other node in order to end. */
  boolean canOverlap() {
    return switch (this) {
      case REPLACE_WORKER,
          KILL_WORKER_DURING_MOVE,
          KILL_COORDINATOR_DURING_MOVE,
          WORKER_DISK_OF_OTHER_CLUSTER,
          WORKER_DISK_OF_OTHER_HISTORY ->
          false;
      default -> !scope.isOutage();
    };
  }

  /** Returns whether the fault kills the coordinators among its nodes. */
  boolean killsCoordinators() {
    return switch (this) {
      case KILL_COORDINATOR,
          KILL_COORDINATOR_DURING_MOVE,
          EMPTY_COORDINATOR_DISK,
          OLD_COORDINATOR_DISK,
          FLIPPED_COORDINATOR_BYTE ->
          true;
      default -> scope == Scope.TWO_COORDINATORS || scope == Scope.ALL_NODES;
    };
  }

  /** Returns whether the clients of the coordinator that the fault strikes may get errors. */
  boolean disablesCoordinator() {
    return scope == Scope.COORDINATOR && this != DELAY_COORDINATOR;
  }

  /** Returns whether the fault separates one coordinator from the others. */
  boolean cutsQuorum() {
    return disablesCoordinator() && this != FULL_COORDINATOR_DISK;
  }
}
