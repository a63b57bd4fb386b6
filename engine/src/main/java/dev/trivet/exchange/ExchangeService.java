package dev.trivet.exchange;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.network.Transport;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's end of all exchanges: routes each incoming message to its fragment attempt. */
public final class ExchangeService {
  private static final int MAX_CLOSED_ATTEMPT_COUNT = 4096;
  private static final long EARLY_MESSAGE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record EarlyMessage(String sourceNodeId, byte[] header, byte[] payload) {}

  /** What arrived before its attempt was opened here. The senders' credits bound it. */
  private record EarlyArrivals(IoAccount account, List<EarlyMessage> messages) {}

  private final Transport transport;
  private final Budgets budgets;
  private final Map<Long, FragmentExchanges> openAttempts = new ConcurrentHashMap<>();
  private final Map<Long, EarlyArrivals> earlyArrivals = new HashMap<>();
  private final SequencedSet<Long> closedAttemptIds = new LinkedHashSet<>();

  public ExchangeService(Transport transport, Sizing sizing) {
    this(transport, sizing.getExchangeBlockBudgetBytes(), sizing.getExchangeWindowBudgetBytes());
  }

  ExchangeService(Transport transport, long blockBudgetBytes, long windowBudgetBytes) {
    this.transport = transport;
    budgets = new Budgets(new BufferBudget(blockBudgetBytes), new BufferBudget(windowBudgetBytes));
    transport.addDisconnectListener(this::failAttempts);
    transport.setMessageHandler(
        new Transport.MessageHandler() {
          @Override
          public IoAccount getAccount(long attemptId) {
            return findAccount(attemptId);
          }

          @Override
          public void onMessage(String sourceId, long attemptId, byte[] header, byte[] payload) {
            routeMessage(attemptId, new EarlyMessage(sourceId, header, payload));
          }
        });
  }

  /**
   * Opens this worker's part of a fragment's exchanges. Every worker of {@code layout} must do so.
   *
   * @param attemptId unique in the cluster for this run of this fragment
   * @param reservations cover the queued blocks, until the exchanges are closed
   */
  public FragmentExchanges open(
      long attemptId,
      TaskLayout layout,
      List<ExchangeSpec> specs,
      ExchangeOptions options,
      IoAccount account,
      Supplier<? extends ExchangeMemory> reservations) {
    Attempt attempt =
        new Attempt(transport, attemptId, layout, budgets, options, account, reservations);
    FragmentExchanges exchanges =
        new FragmentExchanges(attempt, specs, () -> closeAttempt(attemptId));
    EarlyArrivals arrivals;
    synchronized (this) {
      if (closedAttemptIds.contains(attemptId)
          || openAttempts.putIfAbsent(attemptId, exchanges) != null) {
        throw new IllegalStateException("attempt " + attemptId + " was opened before or expired");
      }
      arrivals = earlyArrivals.remove(attemptId);
    }
    if (arrivals != null) {
      arrivals.account.mergeInto(account);
      arrivals.messages.forEach(message -> deliverMessage(exchanges, message));
    }
    return exchanges;
  }

  /** Windows fill the memory of their receivers, so the cluster's smallest budget limits them. */
  public void setWindowBudgetBytes(long bytes) {
    budgets.windows().setTotalBytes(bytes);
  }

  /** Returns the bytes that exchanges have leased; 0 on an idle worker. */
  long getLeasedBytes() {
    return budgets.blocks().getUsedBytes() + budgets.windows().getUsedBytes();
  }

  /** Returns the number of attempts that are open; 0 on an idle worker. */
  public int getOpenAttemptCount() {
    return openAttempts.size();
  }

  private IoAccount findAccount(long attemptId) {
    FragmentExchanges exchanges = openAttempts.get(attemptId);
    if (exchanges != null) {
      return exchanges.getAccount();
    }
    EarlyArrivals arrivals = findEarlyArrivals(attemptId);
    if (arrivals != null) {
      return arrivals.account;
    }
    exchanges = openAttempts.get(attemptId);
    return exchanges == null ? new IoAccount() : exchanges.getAccount();
  }

  private void routeMessage(long attemptId, EarlyMessage message) {
    FragmentExchanges exchanges = openAttempts.get(attemptId);
    if (exchanges == null) {
      synchronized (this) {
        EarlyArrivals arrivals = findEarlyArrivals(attemptId);
        if (arrivals != null) {
          arrivals.messages.add(message);
        }
        exchanges = openAttempts.get(attemptId);
      }
    }
    if (exchanges != null) {
      deliverMessage(exchanges, message);
    }
  }

  private static void deliverMessage(FragmentExchanges exchanges, EarlyMessage message) {
    exchanges.onMessage(message.sourceNodeId, message.header, message.payload);
  }

  /** Returns null if the attempt is open or closed. */
  private synchronized @Nullable EarlyArrivals findEarlyArrivals(long attemptId) {
    if (openAttempts.containsKey(attemptId) || closedAttemptIds.contains(attemptId)) {
      return null;
    }
    return earlyArrivals.computeIfAbsent(
        attemptId,
        _ -> {
          Clock.getSystemClock()
              .schedule(EARLY_MESSAGE_TIMEOUT_NANOS, () -> expireEarlyArrivals(attemptId));
          return new EarlyArrivals(new IoAccount(), new ArrayList<>());
        });
  }

  /** Closes the attempt too, so that a late {@link #open} fails and does not miss rows. */
  private synchronized void expireEarlyArrivals(long attemptId) {
    if (earlyArrivals.remove(attemptId) != null) {
      closeAttempt(attemptId);
    }
  }

  private synchronized void closeAttempt(long attemptId) {
    openAttempts.remove(attemptId);
    closedAttemptIds.add(attemptId);
    if (closedAttemptIds.size() > MAX_CLOSED_ATTEMPT_COUNT) {
      closedAttemptIds.removeFirst();
    }
  }

  private void failAttempts(String nodeId, TrivetException error) {
    openAttempts.values().forEach(exchanges -> exchanges.onDisconnect(nodeId, error));
  }
}
