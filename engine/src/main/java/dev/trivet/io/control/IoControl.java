package dev.trivet.io.control;

import com.sun.management.OperatingSystemMXBean;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Usage;
import dev.trivet.io.cpu.CpuAffinity;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Link;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.io.network.Transport;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests by which a launcher or test reads a node's counters and injects faults. */
public final class IoControl {
  /** Switches all of the node's token buckets. */
  @MessageId("io.set_throttled")
  public record SetThrottled(boolean throttled) implements Request<Void> {}

  /** Changes the rate of each disk, of the link, or both. Null keeps a rate. */
  @MessageId("io.set_rates")
  public record SetRates(@Nullable Long diskBytesPerSecond, @Nullable Long linkBytesPerSecond)
      implements Request<Void> {}

  /**
   * Confines the node to the cores from {@code startIndex} to before {@code endIndex} of its own.
   */
  @MessageId("io.set_cores")
  public record SetCores(int startIndex, int endIndex) implements Request<Void> {}

  /** Replaces the node's network fault. */
  @MessageId("io.set_network_fault")
  public record SetNetworkFault(NetworkFault fault) implements Request<Void> {}

  /** Replaces the fault of one disk. */
  @MessageId("io.set_disk_fault")
  public record SetDiskFault(int diskIndex, DiskFault fault) implements Request<Void> {}

  /** Has every disk {@link Disk#cutPower lose power}. The caller then kills the node. */
  @MessageId("io.cut_power")
  public record CutPower() implements Request<Void> {}

  /** Pauses the node for a full collection, and counts the objects that survive it. */
  @MessageId("io.count_objects")
  public record CountObjects() implements Request<HeapCensus> {}

  /** Asks for the identifier of the node's process. */
  @MessageId("io.get_process_id")
  public record GetProcessId() implements Request<Long> {}

  /** Reads the node's totals. */
  @MessageId("io.get_counters")
  public record GetCounters() implements Request<Counters> {}

  /** A node's I/O and CPU time since its start. {@code controlBytes} were sent without a charge. */
  public record Counters(
      List<Usage> disks,
      Usage sent,
      Usage received,
      long controlBytes,
      double cpuSeconds,
      long sentFrameCount,
      int connectionCount) {}

  private final Transport transport;
  private final List<Disk> disks;
  private final boolean faultInjection;

  /** Registers the handlers. Without {@code faultInjection}, all that change something refuse. */
  public IoControl(Transport transport, List<Disk> disks, boolean faultInjection) {
    this.transport = transport;
    this.disks = disks;
    this.faultInjection = faultInjection;
    transport.register(GetCounters.class, _ -> getCounters());
    transport.register(GetProcessId.class, _ -> ProcessHandle.current().pid());
    transport.register(
        CountObjects.class,
        _ -> {
          checkFaultInjection();
          return HeapCensus.countObjects();
        });
    registerFault(SetThrottled.class, request -> setThrottled(request.throttled));
    registerFault(SetRates.class, this::setRates);
    CpuAffinity affinity = new CpuAffinity();
    registerFault(
        SetCores.class, request -> affinity.setCores(request.startIndex, request.endIndex));
    registerFault(SetNetworkFault.class, request -> transport.setFault(request.fault));
    registerFault(SetDiskFault.class, this::setDiskFault);
    registerFault(CutPower.class, _ -> disks.forEach(Disk::cutPower));
  }

  public void setThrottled(boolean throttled) {
    transport.getLink().setThrottled(throttled);
    disks.forEach(disk -> disk.getThrottle().setEnabled(throttled));
  }

  public Counters getCounters() {
    Link link = transport.getLink();
    return new Counters(
        disks.stream().map(disk -> disk.getUsage()).toList(),
        link.getSendBucket().getUsage(),
        link.getReceiveBucket().getUsage(),
        link.getControlBytes(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9,
        link.getSentFrameCount(),
        transport.countConnections());
  }

  private void setRates(SetRates request) {
    Long diskBytesPerSecond = request.diskBytesPerSecond;
    if (diskBytesPerSecond != null) {
      disks.forEach(disk -> disk.getThrottle().setRate(diskBytesPerSecond));
    }
    if (request.linkBytesPerSecond != null) {
      transport.getLink().setRate(request.linkBytesPerSecond);
    }
  }

  private void setDiskFault(SetDiskFault request) {
    if (request.diskIndex < 0 || request.diskIndex >= disks.size()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "node %s has %d disks, so disk index %d is invalid"
              .formatted(transport.getNodeId(), disks.size(), request.diskIndex));
    }
    disks.get(request.diskIndex).setFault(request.fault);
  }

  private <Q extends Request<Void>> void registerFault(Class<Q> requestClass, Consumer<Q> handler) {
    transport.registerAction(
        requestClass,
        request -> {
          checkFaultInjection();
          handler.accept(request);
        });
  }

  private void checkFaultInjection() {
    if (!faultInjection) {
      throw new TrivetException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "node " + transport.getNodeId() + " runs with fault_injection = false");
    }
  }
}
