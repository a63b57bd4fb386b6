package dev.trivet.io;

import dev.trivet.io.disk.DiskQueue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The I/O of one query or load on one node: its counters, and its priority on every bucket. */
public final class IoAccount {
  private final long id;
  private final boolean isUncached;
  private final Map<DiskQueue, Usage> diskUsages = new ConcurrentHashMap<>(4);
  private volatile Priority priority = Priority.URGENT;
  private Usage sent = Usage.NONE;
  private Usage received = Usage.NONE;
  private @Nullable IoAccount mergeTarget;

  /** Creates an account that no peer refers to. */
  public IoAccount() {
    this(0);
  }

  /**
   * Creates an account whose {@code id} travels with its payloads, so that a peer charges them to
   * its own account of that identifier (see {@code Transport.addAccount}).
   */
  public IoAccount(long id) {
    this(id, false);
  }

  private IoAccount(long id, boolean isUncached) {
    this.id = id;
    this.isUncached = isUncached;
  }

  /** Returns an account that is charged to this one, and reads data files from their devices. */
  public IoAccount createUncachedView() {
    IoAccount view = new IoAccount(id, true);
    view.setPriority(priority);
    view.mergeInto(this);
    return view;
  }

  /** Returns whether data files are opened with {@code Disk.openUncached} for this account. */
  public boolean isUncached() {
    return isUncached;
  }

  public long getId() {
    return id;
  }

  /** Sets the priority of this account's queued and future requests. */
  public void setPriority(Priority newPriority) {
    priority = newPriority;
  }

  public Priority getPriority() {
    return priority;
  }

  /** Returns the bytes read plus the bytes written, without seek charges. */
  public long getDiskBytes() {
    return diskUsages.values().stream().mapToLong(Usage::bytes).sum();
  }

  public synchronized long getSentBytes() {
    return sent.bytes();
  }

  public synchronized long getReceivedBytes() {
    return received.bytes();
  }

  /** Returns how long the busiest disk worked for this account. */
  public double getDiskBusySeconds() {
    return diskUsages.values().stream().mapToDouble(Usage::busySeconds).max().orElse(0);
  }

  /** Returns how long a throttled link was sending for this account. */
  public synchronized double getSendBusySeconds() {
    return sent.busySeconds();
  }

  /** Returns how long the busier direction of a throttled link worked for this account. */
  public synchronized double getLinkBusySeconds() {
    return Math.max(getSendBusySeconds(), received.busySeconds());
  }

  /** Moves the past and future usage of this account to {@code target}. */
  public synchronized void mergeInto(IoAccount target) {
    mergeTarget = target;
    target.addLinkUsage(TokenBucket.Direction.SEND, sent);
    target.addLinkUsage(TokenBucket.Direction.RECEIVE, received);
    sent = Usage.NONE;
    received = Usage.NONE;
    diskUsages.forEach(target::addDiskUsage);
    diskUsages.clear();
  }

  public synchronized void addDiskUsage(DiskQueue disk, Usage usage) {
    if (mergeTarget == null) {
      diskUsages.merge(disk, usage, Usage::add);
    } else {
      mergeTarget.addDiskUsage(disk, usage);
    }
  }

  synchronized void addLinkUsage(TokenBucket.Direction direction, Usage usage) {
    if (mergeTarget != null) {
      mergeTarget.addLinkUsage(direction, usage);
    } else if (direction == TokenBucket.Direction.SEND) {
      sent = sent.add(usage);
    } else {
      received = received.add(usage);
    }
  }
}
