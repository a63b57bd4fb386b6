package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import dev.trivet.plan.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One worker's part of the exchanges of one fragment attempt.
 *
 * <p>Senders and receivers block, so those of one exchange need different threads. If a connection
 * to another worker of the attempt breaks, all of them throw CONNECTION_FAILURE.
 */
public final class FragmentExchanges implements AutoCloseable {
  private final Attempt attempt;
  private final Runnable onClose;
  private final Map<Integer, Exchange> exchanges = new ConcurrentHashMap<>();
  private final Map<Integer, RequestExchange> requestExchanges = new HashMap<>();
  private final Map<Integer, Channel> channels = new HashMap<>();

  FragmentExchanges(Attempt attempt, List<ExchangeSpec> specs, Runnable onClose) {
    this.attempt = attempt;
    this.onClose = onClose;
    Messenger messenger = new Messenger(attempt);
    for (ExchangeSpec spec : specs) {
      if (spec.routing() instanceof Routing.Lookup) {
        requestExchanges.put(spec.id(), new RequestExchange(attempt, messenger, spec));
        addChannels(spec, getRequestExchange(spec.id()).getChannels());
        continue;
      }
      exchanges.put(
          spec.id(),
          spec.routing() instanceof Routing.Broadcast broadcast
              ? new BroadcastExchange(attempt, messenger, spec, broadcast.estimatedBytes())
              : new PartitionedExchange(attempt, messenger, spec));
      addChannels(spec, getExchange(spec.id()).getChannels());
    }
  }

  public RequestExchange getRequestExchange(int exchangeId) {
    return requireNonNull(requestExchanges.get(exchangeId), "the fragment has no such lookup");
  }

  /** Removes an exchange that no worker opens, so that its end costs no messages. */
  public void skipExchange(int exchangeId) {
    exchanges.remove(exchangeId);
  }

  /**
   * Opens a task's input of an exchange, one for each lane. All must be finished, even if empty.
   */
  public List<BatchSink> openSenders(int exchangeId, int task) {
    return getExchange(exchangeId).openSenders(task);
  }

  /**
   * Opens a task's output of an exchange, one for each lane; for a broadcast, the worker's single
   * output. Any of them may get any row. Closing all early discards the remaining rows, so that
   * senders do not wait.
   */
  public List<BatchReader> openReceivers(int exchangeId, int task) {
    return getExchange(exchangeId).openReceivers(task);
  }

  /**
   * Ends normally, after all local senders have finished: discards unread rows, and waits until no
   * other worker depends on this one for rows, credits or relaying.
   */
  public void finish() {
    exchanges.values().forEach(Exchange::discardInput);
    attempt
        .getCompletionSignal()
        .await(
            Wait.FINISHED,
            () ->
                exchanges.values().stream().allMatch(Exchange::isComplete)
                    && requestExchanges.values().stream().allMatch(RequestExchange::isComplete)
                    && attempt.isLinkQueueEmpty());
  }

  /** Releases the buffers. Without {@link #finish}, it aborts: blocked calls throw. */
  @Override
  public void close() {
    onClose.run();
    attempt.fail(new TrivetException(SqlState.QUERY_CANCELED, "the fragment was aborted"));
    attempt.closeLeases();
    attempt.getOversizedBlocks().close();
    attempt.getQueueMemory().close();
  }

  IoAccount getAccount() {
    return attempt.getAccount();
  }

  void onMessage(String sourceNodeId, byte[] encodedHeader, byte[] payload) {
    try {
      Signal.runForPeer(sourceNodeId, () -> dispatchMessage(Header.decode(encodedHeader), payload));
    } catch (RuntimeException e) {
      attempt.fail(
          new TrivetException(
              SqlState.INTERNAL_ERROR,
              "cannot process an exchange message from node " + sourceNodeId + ": " + e,
              e));
    }
  }

  void onDisconnect(String nodeId, TrivetException error) {
    if (!channels.isEmpty() && attempt.getWorkerIds().contains(nodeId)) {
      attempt.fail(error);
    }
  }

  private void dispatchMessage(Header header, byte[] payload) {
    int[] values = header.values();
    if (header.hasCredits()) {
      for (int i = 0; i < values.length; i += Messenger.CREDIT_LENGTH) {
        getChannel(values[i]).onCredit(values[i + 1], values[i + 2], values[i + 3]);
      }
    }
    if (header.kind() != Header.Kind.CREDITS) {
      getChannel(header.channelId()).onMessage(header, payload);
    }
  }

  private void addChannels(ExchangeSpec spec, Map<Integer, Channel> added) {
    added.keySet().forEach(channelId -> attempt.setChannelMeter(channelId, spec.meter()));
    channels.putAll(added);
  }

  private Channel getChannel(int channelId) {
    return requireNonNull(channels.get(channelId), "the fragment has no such channel");
  }

  private Exchange getExchange(int exchangeId) {
    Exchange exchange = exchanges.get(exchangeId);
    if (exchange == null) {
      throw new IllegalArgumentException("the fragment has no exchange " + exchangeId);
    }
    return exchange;
  }
}
