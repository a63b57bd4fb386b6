package dev.trivet.io.network;

import dev.trivet.io.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Applies a {@link NetworkFault} to the frames that enter and leave a node's sockets. */
final class FaultyWire {
  private record HeldFrame(Peer peer, Frame frame, boolean outbound, Runnable delivery) {}

  private final Clock clock;
  private final List<HeldFrame> heldFrames = new ArrayList<>();
  private volatile NetworkFault fault = NetworkFault.NONE;
  private volatile boolean hasFault;

  FaultyWire(Clock clock) {
    this.clock = clock;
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
    long delayMillis = outbound ? fault.delayMillis() : 0;
    if (delayMillis > 0) {
      clock.schedule(delayMillis * 1_000_000, delivery);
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
