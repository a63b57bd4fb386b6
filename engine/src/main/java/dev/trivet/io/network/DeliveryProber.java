package dev.trivet.io.network;

import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Drives the {@link DeliveryTracker} of every session, and fails the sessions that lose frames. */
final class DeliveryProber {
  /** A full collection on a saturated host silences a healthy node for a few seconds. */
  private static final int PROBE_TIMEOUT_TICKS = 8;

  private final class Watch implements MessageWatch {
    private final long startNanos = System.nanoTime();
    private final BiConsumer<String, TrivetException> listener;

    Watch(BiConsumer<String, TrivetException> listener) {
      this.listener = listener;
    }

    @Override
    public void close() {
      watches.remove(this);
    }
  }

  private final Network network;
  private final Collection<Peer> peers;
  private final ScheduledExecutorService eventLoop;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final CongestionTimeout timeout = new CongestionTimeout(PROBE_TIMEOUT_TICKS);

  /** The nodes whose last session failed its probes. Used only on the event loop. */
  private final Set<String> silentNodeIds = new HashSet<>();

  private volatile Duration interval = Duration.ofSeconds(1);

  DeliveryProber(Network network, Collection<Peer> peers, ScheduledExecutorService eventLoop) {
    this.network = network;
    this.peers = peers;
    this.eventLoop = eventLoop;
  }

  void setInterval(Duration newInterval) {
    interval = newInterval;
  }

  MessageWatch openWatch(BiConsumer<String, TrivetException> listener) {
    Watch watch = new Watch(listener);
    watches.add(watch);
    return watch;
  }

  void acceptProbeReply(Peer peer, Frame reply) {
    peer.getDeliveries().onProbeReply(reply.context(), timeout);
  }

  void reportLoss(String nodeId, TrivetException error) {
    watches.forEach(watch -> watch.listener.accept(nodeId, error));
  }

  /** Ticks continue until the event loop shuts down. */
  void scheduleTick() {
    var _ = eventLoop.schedule(this::probePeers, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** A path that was silent may still accept connections, as a proxy does. */
  private void checkRedial(Peer peer) {
    if (peer.isConnected()) {
      silentNodeIds.remove(peer.getNodeId());
    } else if (silentNodeIds.contains(peer.getNodeId())
        && peer.getDeliveries().countHandshakeTick() >= timeout.getTicks()) {
      network.failPeer(peer, "it is still silent on a new connection");
    }
  }

  private void probePeers() {
    scheduleTick();
    timeout.advanceTick();
    long watchedSinceNanos =
        watches.stream().mapToLong(watch -> watch.startNanos).min().orElse(Long.MAX_VALUE);
    for (Peer peer : peers) {
      DeliveryTracker deliveries = peer.getDeliveries();
      // A handshake has its own, longer timeout: a cold mesh needs much CPU.
      if (peer.isConnected() && deliveries.advanceTick(peer.hasPendingCalls(), watchedSinceNanos)) {
        network.writeFrame(peer, new Frame(Frame.Type.PROBE, 0));
      }
      checkRedial(peer);
      if (deliveries.hasFailed(timeout.getTicks())) {
        if (peer.getTokenScope() == null) {
          silentNodeIds.add(peer.getNodeId());
        }
        network.failPeer(peer, "it does not receive what this node sends");
      }
    }
  }
}
