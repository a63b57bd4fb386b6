package dev.trivet.io;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The I/O of one query or load on one node: its counters, and its priority on every bucket. */
public final class IoAccount {
  private final long id;
  private final Map<TokenBucket, Usage> usages = new ConcurrentHashMap<>(4);
  private final Map<DiskQueue, Usage> diskUsages = new ConcurrentHashMap<>(4);
  private volatile Priority priority = Priority.URGENT;
  private @Nullable IoAccount mergeTarget;

  /** Creates an account that no peer refers to. */
  public IoAccount() {
    this(0);
  }

  /**
   * Creates an account whose {@code id} travels with its payloads, so that a peer charges them to
   * its own account of that identifier (see {@link Transport#addAccount}).
   */
  public IoAccount(long id) {
    this.id = id;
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

  public long getSentBytes() {
    return getBytes(TokenBucket.Resource.LINK_SEND);
  }

  public long getReceivedBytes() {
    return getBytes(TokenBucket.Resource.LINK_RECEIVE);
  }

  /** Returns how long the busiest disk worked for this account. */
  public double getDiskBusySeconds() {
    return diskUsages.values().stream().mapToDouble(Usage::busySeconds).max().orElse(0);
  }

  /** Returns how long a throttled link was sending for this account. */
  public double getSendBusySeconds() {
    return getBusySeconds(TokenBucket.Resource.LINK_SEND);
  }

  /** Returns how long the busier direction of a throttled link worked for this account. */
  public double getLinkBusySeconds() {
    return Math.max(getSendBusySeconds(), getBusySeconds(TokenBucket.Resource.LINK_RECEIVE));
  }

  /** Moves the past and future usage of this account to {@code target}. */
  public synchronized void mergeInto(IoAccount target) {
    mergeTarget = target;
    usages.forEach(target::addUsage);
    usages.clear();
    diskUsages.forEach(target::addDiskUsage);
    diskUsages.clear();
  }

  synchronized void addDiskUsage(DiskQueue disk, Usage usage) {
    if (mergeTarget == null) {
      diskUsages.merge(disk, usage, Usage::add);
    } else {
      mergeTarget.addDiskUsage(disk, usage);
    }
  }

  synchronized void addUsage(TokenBucket bucket, Usage usage) {
    if (mergeTarget == null) {
      usages.merge(bucket, usage, Usage::add);
    } else {
      mergeTarget.addUsage(bucket, usage);
    }
  }

  private long getBytes(TokenBucket.Resource resource) {
    return streamUsages(resource).mapToLong(Usage::bytes).sum();
  }

  private double getBusySeconds(TokenBucket.Resource resource) {
    return streamUsages(resource).mapToDouble(Usage::busySeconds).max().orElse(0);
  }

  private Stream<Usage> streamUsages(TokenBucket.Resource resource) {
    return usages.entrySet().stream()
        .filter(entry -> entry.getKey().getResource() == resource)
        .map(Map.Entry::getValue);
  }
}
