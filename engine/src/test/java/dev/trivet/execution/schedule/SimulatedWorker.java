package dev.trivet.execution.schedule;

import dev.trivet.execution.schedule.EpochArbiter.EpochReport;
import dev.trivet.execution.schedule.EpochCommand.Placement;
import dev.trivet.execution.schedule.Simulation.PlantedError;
import dev.trivet.execution.schedule.VictimSelector.Decision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker of a {@link Simulation}, with one lane. Each split has a block for every partition. */
final class SimulatedWorker {
  private static final StealPrice PRICE = new StealPrice(20 * Simulation.MILLISECOND, 0);
  private static final long CALL_TIMEOUT_NANOS = 500 * Simulation.MILLISECOND;

  private static final class OpenRun {
    final SplitQueue.Run<Integer> run;
    final boolean isStolen;
    int nextIndex;

    OpenRun(SplitQueue.Run<Integer> run, boolean isStolen) {
      this.run = run;
      this.isStolen = isStolen;
    }
  }

  final int id;
  final List<EpochLedger<Integer>> ledgers = new ArrayList<>();
  boolean isDead;

  /** Whether the arbiter has declared it dead. */
  boolean isExcluded;

  private final Simulation simulation;
  private final BitSet committedEpochs = new BitSet();
  private final Deque<OpenRun> runs = new ArrayDeque<>();
  private final Set<Integer> unmirroredPartitions = new HashSet<>();
  private SplitQueue<Integer> queue = new SplitQueue<>();
  private VictimSelector selector;
  private List<Integer> peers = List.of();
  private List<Placement> placements = List.of();
  private List<Integer> epochSplits = new ArrayList<>();
  private int sentSplitCount;
  private int firstEpoch = -1;
  private int epoch;
  private long nextBlockId;
  private int stealRound;
  private boolean isRunning;
  private boolean isStealing;
  private boolean hasFinishedStealing;
  private boolean mustClose;
  private EpochCommand.@Nullable Seal pendingSeal;
  private int mirroredEpoch = -1;

  SimulatedWorker(Simulation simulation, int id) {
    this.simulation = simulation;
    this.id = id;
    nextBlockId = (long) id << 32;
    selector = new VictimSelector(0, 1, PRICE, id);
    while (ledgers.size() < simulation.scenario.partitionCount()) {
      ledgers.add(new EpochLedger<>());
    }
  }

  boolean isIdle() {
    return !isRunning && runs.isEmpty();
  }

  void runIfAlive(Runnable action) {
    if (!isDead) {
      action.run();
    }
  }

  void handleCommand(EpochCommand command) {
    switch (command) {
      case EpochCommand.Start start -> startEpochs(start);
      case EpochCommand.Close _ -> {
        mustClose = true;
        continueWork();
      }
      case EpochCommand.Seal seal -> {
        pendingSeal = seal;
        trySeal();
      }
      case EpochCommand.Commit(int committed) -> commitEpoch(committed);
      case EpochCommand.Finish _, EpochCommand.Abort _ -> {}
    }
  }

  private boolean hasError(PlantedError error) {
    return simulation.error == error;
  }

  private void commitEpoch(int committed) {
    committedEpochs.set(committed);
    ledgers.forEach(ledger -> ledger.resolveEpochs(committedEpochs, committed + 1));
  }

  private void startEpochs(EpochCommand.Start start) {
    firstEpoch = epoch = start.firstEpoch();
    ledgers.forEach(ledger -> ledger.resolveEpochs(start.committedEpochs(), firstEpoch));
    placements = start.placements();
    peers = List.copyOf(start.splitsByWorker().keySet());
    selector =
        new VictimSelector(peers.indexOf(id), peers.size(), PRICE, simulation.random.nextLong());
    queue = new SplitQueue<>();
    runs.clear();
    runs.add(new OpenRun(queue.addRun(start.splitsByWorker().get(id)), false));
    epochSplits = new ArrayList<>();
    sentSplitCount = 0;
    pendingSeal = null;
    mirroredEpoch = -1;
    stealRound++;
    isRunning = isStealing = mustClose = false;
    hasFinishedStealing = !simulation.scenario.stealsSplits();
    continueWork();
  }

  private void continueWork() {
    if (!isRunning && mustClose) {
      reportEpoch();
    }
    while (!isRunning && !runs.isEmpty()) {
      OpenRun open = runs.element();
      if (open.nextIndex < open.run.getSplits().size()
          && queue.claimSplit(open.run, open.nextIndex, simulation.nowNanos)) {
        runSplit(open.run.getSplits().get(open.nextIndex++), open.isStolen);
      } else {
        runs.remove();
      }
    }
    if (queue.getSplitCount() == 0 && !isStealing && !hasFinishedStealing) {
      pollPeers();
    }
  }

  private void runSplit(int split, boolean isStolen) {
    isRunning = true;
    int startEpoch = firstEpoch;
    long nanos = (long) (Simulation.SPLIT_NANOS / simulation.getSpeed(id, simulation.nowNanos));
    simulation.schedule(
        nanos,
        () -> {
          if (!isDead && startEpoch == firstEpoch) {
            sendBlocks(split);
            if (!isStolen || !hasError(PlantedError.UNREPORTED_STOLEN_SPLIT)) {
              epochSplits.add(split);
            }
            isRunning = false;
            continueWork();
            if (isIdle()) {
              simulation.reportIdleness();
            }
          }
        });
  }

  private void sendBlocks(int split) {
    sentSplitCount++;
    int blockEpoch = epoch;
    for (int partition = 0; partition < placements.size(); partition++) {
      SimulatedWorker owner = simulation.workers.get(placements.get(partition).owner());
      EpochLedger<Integer> ledger = owner.ledgers.get(partition);
      long blockId = nextBlockId++;
      simulation.sendMessage(
          owner.id,
          () -> {
            boolean isRenumbered = hasError(PlantedError.DUPLICATE_BLOCK_WITH_NEW_ID);
            ledger.addBlock(blockEpoch, isRenumbered ? nextBlockId++ : blockId, split);
            owner.trySeal();
          });
    }
  }

  private void reportEpoch() {
    int[] blockCounts = new int[placements.size()];
    Arrays.fill(blockCounts, sentSplitCount);
    int reportedEpoch = epoch++;
    List<Integer> splits = epochSplits;
    boolean hasNoSplits = queue.getSplitCount() == 0;
    simulation.sendToArbiter(
        () ->
            simulation.arbiter.handleReport(
                new EpochReport(
                    id,
                    labelEpoch(reportedEpoch, PlantedError.UNFENCED_REPORT),
                    splits,
                    blockCounts,
                    hasNoSplits)));
    epochSplits = new ArrayList<>();
    sentSplitCount = 0;
    mustClose = false;
  }

  /** With {@code error}, a late message passes for one of the current epoch. */
  private int labelEpoch(int actualEpoch, PlantedError error) {
    return hasError(error)
        ? Math.max(actualEpoch, simulation.arbiter.getClosedEpoch())
        : actualEpoch;
  }

  private void trySeal() {
    EpochCommand.Seal seal = pendingSeal;
    if (seal == null) {
      return;
    }
    List<Integer> partitions = new ArrayList<>();
    for (int partition = 0; partition < placements.size(); partition++) {
      if (placements.get(partition).owner() == id) {
        partitions.add(partition);
        if (ledgers.get(partition).getBlockCount(seal.epoch()) < seal.blockCounts()[partition]
            && !hasError(PlantedError.SEAL_BEFORE_ALL_BLOCKS)) {
          return;
        }
      }
    }
    pendingSeal = null;
    mirroredEpoch = seal.epoch();
    unmirroredPartitions.clear();
    unmirroredPartitions.addAll(partitions);
    partitions.forEach(partition -> mirrorPartition(partition, seal.epoch()));
    if (hasError(PlantedError.FOLD_AT_SEAL)) {
      committedEpochs.set(seal.epoch());
      partitions.forEach(own -> ledgers.get(own).resolveEpochs(committedEpochs, seal.epoch() + 1));
    }
    if (partitions.isEmpty() || hasError(PlantedError.SEAL_BEFORE_MIRROR_REPLY)) {
      reportSeal(seal.epoch());
    }
  }

  private void mirrorPartition(int partition, int sealedEpoch) {
    boolean includesBase =
        sealedEpoch == firstEpoch && !hasError(PlantedError.NEW_MIRROR_WITHOUT_BASE);
    EpochLedger.Delta<Integer> delta = ledgers.get(partition).copyDelta(sealedEpoch, includesBase);
    int mirror = placements.get(partition).mirror();
    simulation.sendMessage(
        mirror,
        () -> {
          simulation.workers.get(mirror).ledgers.get(partition).addDelta(delta);
          simulation.sendMessage(
              id,
              () -> {
                if (mirroredEpoch == sealedEpoch
                    && unmirroredPartitions.remove(partition)
                    && unmirroredPartitions.isEmpty()) {
                  reportSeal(sealedEpoch);
                }
              });
        });
  }

  private void reportSeal(int sealedEpoch) {
    simulation.sendToArbiter(
        () ->
            simulation.arbiter.handleSeal(id, labelEpoch(sealedEpoch, PlantedError.UNFENCED_SEAL)));
  }

  /** A round ends with its decision's result, or with a timeout if a peer does not reply. */
  private void pollPeers() {
    isStealing = true;
    int round = ++stealRound;
    int startEpoch = firstEpoch;
    List<Integer> tasks = selector.chooseTasks();
    Map<Integer, Backlog> backlogs = new TreeMap<>();
    hasFinishedStealing = tasks.isEmpty();
    simulation.schedule(CALL_TIMEOUT_NANOS, () -> runIfAlive(() -> endRound(round)));
    for (int task : tasks) {
      SimulatedWorker peer = simulation.workers.get(peers.get(task));
      simulation.pollCount++;
      simulation.sendMessage(
          peer.id,
          () -> {
            Backlog backlog = peer.firstEpoch == startEpoch ? peer.getBacklog() : Backlog.UNKNOWN;
            simulation.sendMessage(
                id,
                () -> {
                  if (round == stealRound
                      && backlogs.put(task, backlog) == null
                      && backlogs.size() == tasks.size()) {
                    followDecision(selector.chooseVictims(backlogs, getBacklog(), 1), round);
                  }
                });
          });
    }
  }

  private void followDecision(Decision decision, int round) {
    if (decision.isFinished()) {
      hasFinishedStealing = true;
    } else if (decision.victimTasks().isEmpty()) {
      simulation.schedule(decision.delayNanos(), () -> runIfAlive(() -> endRound(round)));
    } else {
      stealSplits(simulation.workers.get(peers.get(decision.victimTasks().getFirst())), round);
    }
  }

  /** Nothing removes a duplicate of the request or of its reply, and a reply may be lost. */
  private void stealSplits(SimulatedWorker victim, int round) {
    int startEpoch = firstEpoch;
    Backlog backlog = getBacklog();
    simulation.sendMessage(
        victim.id,
        () -> {
          List<Integer> splits =
              victim.firstEpoch == startEpoch
                  ? victim.queue.grantSplits(backlog, PRICE, _ -> true, simulation.nowNanos)
                  : List.of();
          if (!simulation.drawFault()) {
            simulation.sendMessage(id, () -> acceptSplits(splits, startEpoch, round));
          }
        });
  }

  private void acceptSplits(List<Integer> splits, int startEpoch, int round) {
    if (startEpoch == firstEpoch && !splits.isEmpty()) {
      simulation.stealCount++;
      runs.add(new OpenRun(queue.addRun(splits), true));
      continueWork();
    }
    endRound(round);
  }

  private void endRound(int round) {
    if (round == stealRound) {
      stealRound++;
      isStealing = false;
      continueWork();
    }
  }

  private Backlog getBacklog() {
    return queue.getBacklog(simulation.nowNanos);
  }
}
