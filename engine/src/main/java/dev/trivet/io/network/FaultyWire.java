package dev.trivet.io.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Applies a {@link NetworkFault} and the link's delay to the frames of a node's sockets. */
final class FaultyWire {
  private record HeldFrame(Peer peer, Frame frame, boolean outbound, Runnable delivery) {}

  private final Link link;
  private final DelayLine delayLine;
  private final List<HeldFrame> heldFrames = new ArrayList<>();
  private volatile NetworkFault fault = NetworkFault.NONE;
  private volatile boolean hasFault;

  FaultyWire(Link link) {
    this.link = link;
    delayLine = new DelayLine(link::getTimerClock);
  }

  void setFault(NetworkFault newFault) {
    List<HeldFrame> released;
    synchronized (this) {
      fault = newFault;
      hasFault = !newFault.equals(NetworkFault.NONE);
      released = List.copyOf(heldFrames);
      heldFrames.clear();
    }
    released.forEach(held -> passFrame(held.peer, held.frame, held.outbound, held.delivery));
  }

  boolean hasFault() {
    return hasFault;
  }

  /** Returns false if a sent frame can bypass {@link #passFrame}. */
  boolean affectsSentFrames() {
    return hasFault || link.getDelayNanos() > 0 || delayLine.hasTasks();
  }

  /** Runs {@code delivery} now, after a delay, or when the cut ends. */
  void passFrame(Peer peer, Frame frame, boolean outbound, Runnable delivery) {
    if (isCut(peer, frame, outbound)) {
      synchronized (this) {
        if (isCut(peer, frame, outbound)) {
          heldFrames.add(new HeldFrame(peer, frame, outbound, delivery));
          return;
        }
      }
    }
    long delayNanos = link.getDelayNanos() + TimeUnit.MILLISECONDS.toNanos(fault.delayMillis());
    if (outbound && (delayNanos > 0 || delayLine.hasTasks())) {
      delayLine.addTask(delayNanos, delivery);
    } else {
      delivery.run();
    }
  }

  /** Drops what a failed session had in flight, which bounds the memory of a long cut. */
  synchronized void dropFrames(Peer peer) {
    heldFrames.removeIf(held -> held.peer.equals(peer));
  }

  private boolean isCut(Peer peer, Frame frame, boolean outbound) {
    NetworkFault current = fault;
    Set<String> nodeIds = outbound ? current.cutTo() : current.cutFrom();
    return !nodeIds.isEmpty()
        && nodeIds.contains(peer.getNodeId())
        && (frame.hasPayload() || !current.dataOnly());
  }
}
