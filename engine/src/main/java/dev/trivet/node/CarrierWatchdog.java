package dev.trivet.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Detects that this process runs no new virtual thread, although its platform threads still run.
 *
 * <p>If the process uses CPU time meanwhile, its carriers are in loops without a checkpoint. If it
 * does not, they may only be waiting for a saturated disk or core, so the timeout is far longer.
 */
final class CarrierWatchdog {
  private static final int BLOCKED_TIMEOUT_FACTOR = 10;
  private static final OperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final long tickNanos;
  private final long timeoutTicks;
  private volatile boolean isProbePending;
  private long pendingTicks;
  private long lastCpuNanos;

  CarrierWatchdog(NodeConfig.Timing timing) {
    tickNanos = timing.heartbeatInterval().toNanos();
    timeoutTicks = timing.failureTimeout().dividedBy(timing.heartbeatInterval());
  }

  /** Starts a virtual thread, unless the previous one has yet to run. */
  void startProbe() {
    if (!isProbePending) {
      isProbePending = true;
      pendingTicks = 0;
      Thread.startVirtualThread(() -> isProbePending = false);
    }
  }

  /** Advances the time by one heartbeat interval, and returns whether the probe has timed out. */
  boolean advanceTick() {
    if (!isProbePending) {
      return false;
    }
    long cpuNanos = OPERATING_SYSTEM.getProcessCpuTime();
    boolean isComputing = 2 * (cpuNanos - lastCpuNanos) > tickNanos;
    lastCpuNanos = cpuNanos;
    return ++pendingTicks > (isComputing ? 1 : BLOCKED_TIMEOUT_FACTOR) * timeoutTicks;
  }
}
