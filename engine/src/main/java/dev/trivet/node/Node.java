package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.Credential;
import dev.trivet.io.network.Link;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disks, transport and service lifetimes that workers and coordinators have in common. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  public static final String LOCK_FILE_NAME = "lock";
  private static final int PROBE_TICKS_PER_FAILURE_TIMEOUT = 6;
  private static final int LANES_PER_EVENT_LOOP = 4;

  private final NodeConfig config;
  private final Clock clock;
  private final Deque<AutoCloseable> services = new ArrayDeque<>();
  private final Map<Disk, OwnerFile> ownerFiles = new HashMap<>();
  private final List<Disk> disks;
  private final Transport transport;
  private final CoordinatorFence fence;
  private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
  private volatile Runnable drainAction = () -> {};

  private Node(NodeConfig config, Clock clock) {
    this.config = config;
    this.clock = clock;
    try {
      disks = openDisks();
      transport = addService(openTransport());
      fence = addService(new CoordinatorFence(config, disks, transport));
      new IoControl(transport, disks, config.faultInjection())
          .setThrottled(config.throttles().enabled());
      transport.register(NodeFootprint.MeasureFootprint.class, _ -> NodeFootprint.measure(disks));
    } catch (RuntimeException e) {
      closeServices();
      throw e;
    }
  }

  /** Opens a node and builds its services with {@code assembler}, closing it if that fails. */
  public static <T> T assemble(NodeConfig config, Function<Node, T> assembler) {
    return assemble(config, Clock.getSystemClock(), assembler);
  }

  /** Like {@link #assemble(NodeConfig, Function)}, for a node that reads {@code clock}. */
  public static <T> T assemble(NodeConfig config, Clock clock, Function<Node, T> assembler) {
    Node node = new Node(config, clock);
    try {
      return assembler.apply(node);
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Returns the contents of a file that holds a secret, without surrounding white space. */
  public static String readSecret(Path file) {
    return readTrimmedFile(file, String::strip);
  }

  /**
   * Returns the text of {@code file} without its final line terminators. Spaces are significant.
   */
  public static String readPassword(Path file) {
    return readTrimmedFile(file, text -> text.isBlank() ? "" : text.replaceFirst("[\r\n]+\\z", ""));
  }

  /** Starts with the time, so that the older of two processes has the lower incarnation. */
  private long createIncarnation() {
    return clock.getEpochMillis() * 1_000_000 + ThreadLocalRandom.current().nextInt(1_000_000);
  }

  private static String readTrimmedFile(Path file, UnaryOperator<String> trimmer) {
    try {
      String secret = trimmer.apply(Files.readString(file));
      if (secret.isEmpty()) {
        throw new TrivetException(SqlState.CONFIG_FILE_ERROR, file + " is empty");
      }
      return secret;
    } catch (IOException e) {
      throw new TrivetException(SqlState.CONFIG_FILE_ERROR, "cannot read " + file + ": " + e, e);
    }
  }

  public NodeConfig getConfig() {
    return config;
  }

  public Clock getClock() {
    return clock;
  }

  /** Returns the disks that could be opened, at least one. */
  public List<Disk> getDisks() {
    return disks;
  }

  OwnerFile getOwnerFile(Disk disk) {
    return Objects.requireNonNull(ownerFiles.get(disk));
  }

  public CoordinatorFence getFence() {
    return fence;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns the advertised address, with the port that was bound. */
  public NodeAddress getAddress() {
    return new NodeAddress(
        config.getNodeId(),
        config.address().host(),
        transport.getAddress().getPort(),
        config.address().rack());
  }

  /** Has {@link #close} close {@code service}, before the services that were added earlier. */
  public synchronized <T extends AutoCloseable> T addService(T service) {
    services.push(service);
    return service;
  }

  /** Sets what {@link #shutDown} runs first, to let clients finish their work. */
  public void setDrainAction(Runnable action) {
    drainAction = action;
  }

  /**
   * A service completes the result to have {@link NodeProcess} close the node and start it anew.
   */
  public CompletableFuture<Void> getRestartRequest() {
    return restartRequest;
  }

  /** Closes the node gracefully. */
  public void shutDown() {
    drainAction.run();
    close();
  }

  /** Drops every connection and stops all disk I/O first, as the end of the process would. */
  public void crash() {
    transport.close();
    disks.forEach(disk -> disk.setFault(DiskFault.FAILED));
    close();
  }

  @Override
  public void close() {
    closeServices();
  }

  private synchronized void closeServices() {
    while (!services.isEmpty()) {
      try {
        services.pop().close();
      } catch (Exception e) {
        LOG.warn("a service of node {} did not stop cleanly", config.getNodeId(), e);
      }
    }
  }

  /** A worker starts without a disk that has failed; repair restores its sections on the rest. */
  private List<Disk> openDisks() {
    List<Disk> opened = new ArrayList<>();
    List<Path> directories = config.dataDirectories();
    for (Path directory : directories) {
      try {
        opened.add(openDisk(directory));
      } catch (TrivetException e) {
        boolean isLastChance = opened.isEmpty() && directory.equals(directories.getLast());
        if (e.getSqlState() == SqlState.CONFIG_FILE_ERROR
            || isLastChance
            || config.coordinatorOptions() != null) {
          throw e;
        }
        LOG.error("starting without data directory {}: {}", directory, e.getMessage());
      }
    }
    return List.copyOf(opened);
  }

  private Disk openDisk(Path directory) {
    NodeConfig.Throttles throttles = config.throttles();
    Disk disk = new Disk(directory, clock, throttles.diskBytesPerSecond(), throttles.seekBytes());
    lockDirectory(directory);
    // Handlers of requests may still run when the lock is released.
    AutoCloseable _ = addService(disk::close);
    OwnerFile ownerFile = new OwnerFile(disk, config.getNodeId());
    ownerFile.claimDirectory();
    disk.addRootCheck(ownerFile::checkUnchangedOwner);
    ownerFiles.put(disk, ownerFile);
    return disk;
  }

  private void lockDirectory(Path directory) {
    Path file = directory.resolve(LOCK_FILE_NAME);
    boolean locked;
    try {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      locked = addService(channel).tryLock() != null;
    } catch (OverlappingFileLockException _) {
      locked = false;
    } catch (IOException e) {
      throw new TrivetException(SqlState.IO_ERROR, "could not lock " + file + ": " + e, e);
    }
    if (!locked) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR, "data directory " + directory + " is in use by another node");
    }
  }

  private Transport openTransport() {
    Transport opened =
        new Transport(
            new TransportConfig(
                config.getNodeId(),
                createIncarnation(),
                new InetSocketAddress(config.listenHost(), config.address().port()),
                Credential.ofClusterSecret(readSecret(config.secretFile())),
                Math.ceilDiv(config.laneCount(), LANES_PER_EVENT_LOOP),
                config.tls()),
            new Link(clock, config.throttles().linkBytesPerSecond()));
    opened
        .getLink()
        .setDelayNanos(TimeUnit.MICROSECONDS.toNanos(config.throttles().roundTripMicros()) / 2);
    opened.setProbeInterval(
        config.timing().failureTimeout().dividedBy(PROBE_TICKS_PER_FAILURE_TIMEOUT));
    opened.registerOnEventLoop(NodeMessages.Ping.class, _ -> true);
    opened.registerOnEventLoop(
        ReadClock.class,
        _ ->
            new ReadClock.Reading(
                opened.getIncarnation(),
                clock.getEpochMicros(),
                TimeUnit.NANOSECONDS.toMicros(clock.getNanoTime())));
    // Another process may be at this node's own configured address.
    config.coordinators().stream()
        .filter(peer -> !peer.nodeId().equals(config.getNodeId()))
        .forEach(peer -> opened.setAddress(peer.nodeId(), peer.toSocketAddress()));
    return opened;
  }
}
