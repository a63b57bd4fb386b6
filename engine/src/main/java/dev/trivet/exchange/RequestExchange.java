package dev.trivet.exchange;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.io.Wait;
import dev.trivet.plan.Routing;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One worker's end of the requests and replies of a {@link Routing.Lookup}.
 *
 * <p>The tasks first vote on whether all of them can serve. Each lane is then a client, which sends
 * requests and takes their replies in any order. There are no credits: a client reserves the memory
 * of a reply before it asks for it, and a server never waits for anything but a request. So a reply
 * depends on no consumer's progress, and no cycle of waits can include one.
 */
public final class RequestExchange {
  private static final int VOTE_REDUCTION = 0;
  private static final int END_REDUCTION = 1;

  /** A request that awaits {@link #sendReply}. */
  public record Request(int worker, int id, int task, byte[] payload) {}

  /** The answer to the request with {@code id}. */
  public record Reply(int id, byte[] payload) {}

  private record RequestQueue(Queue<Request> requests, Signal signal, Signal idleSignal) {}

  private final Attempt attempt;
  private final Messenger messenger;
  private final ExchangeSpec spec;
  private final List<RequestQueue> queues;
  private final Map<Integer, Client> clientsByRequestId = new ConcurrentHashMap<>();
  private final AtomicInteger lastRequestId = new AtomicInteger();
  private final Signal signal;
  private final CountReduction voteReduction;
  private final CountReduction endReduction;
  private volatile int @Nullable [] refusalCounts;
  private volatile boolean hasEnded;

  RequestExchange(Attempt attempt, Messenger messenger, ExchangeSpec spec) {
    this.attempt = attempt;
    this.messenger = messenger;
    this.spec = spec;
    signal = attempt.createSignal();
    queues =
        Arrays.stream(attempt.getLocalTasks())
            .mapToObj(
                _ ->
                    new RequestQueue(
                        new ConcurrentLinkedQueue<>(),
                        attempt.createSignal(),
                        attempt.createSignal()))
            .toList();
    int worker = attempt.getLocalWorker();
    voteReduction =
        new CountReduction(
            attempt,
            messenger,
            new Messenger.Stream(spec.id(), worker, VOTE_REDUCTION),
            queues.size(),
            this::publishVote);
    endReduction =
        new CountReduction(
            attempt,
            messenger,
            new Messenger.Stream(spec.id(), worker, END_REDUCTION),
            queues.size() * attempt.getLaneCount(),
            _ -> publishEnd());
  }

  /**
   * Casts one task's vote, waits for all others, and returns whether every task can serve. If so,
   * each lane of each task must open and finish a client. If not, the exchange has ended.
   */
  public boolean voteOnStart(boolean canServe) {
    voteReduction.addCounts(new int[] {canServe ? 0 : 1});
    signal.await(Wait.BUILD, () -> refusalCounts != null);
    return requireNonNull(refusalCounts).length == 0;
  }

  /** The worker's clients together lease at most {@code budgetFraction} of the exchange buffers. */
  public Client openClient(int task, double budgetFraction) {
    return new Client(task, budgetFraction / queues.size() / attempt.getLaneCount());
  }

  /** Returns the next request to {@code task}, or null once all workers' clients have finished. */
  public @Nullable Request takeRequest(int task) {
    RequestQueue queue = queues.get(attempt.getLocalIndex(task));
    while (true) {
      queue.signal.await(Wait.INPUT, () -> hasEnded || !queue.requests.isEmpty());
      Request request = queue.requests.poll();
      if (!queue.requests.isEmpty()) {
        queue.signal.wakeFirst();
      } else {
        queue.idleSignal.wakeAll();
      }
      if (request != null || hasEnded) {
        return request;
      }
    }
  }

  public void sendReply(Request request, byte[] payload) {
    if (request.worker == attempt.getLocalWorker()) {
      deliverReply(request.id, payload);
    } else {
      Messenger.Stream stream = new Messenger.Stream(~spec.id(), request.task, request.worker);
      messenger.sendRows(request.worker, stream, request.id, Header.NO_CREDIT, payload);
    }
  }

  /** Returns the channels of the requests and of the replies. */
  Map<Integer, Channel> getChannels() {
    Channel channel =
        new Channel() {
          @Override
          public void onMessage(Header header, byte[] payload) {
            handleMessage(header, payload);
          }

          @Override
          public void onCredit(int source, int target, int bytes) {
            throw new IllegalStateException("request exchange " + spec.id() + " got a credit");
          }
        };
    return Map.of(spec.id(), channel, ~spec.id(), channel);
  }

  boolean isComplete() {
    return hasEnded;
  }

  /** A request and its reply have their identifier in {@link Header#finalCount}. */
  private void handleMessage(Header header, byte[] payload) {
    if (header.kind() == Header.Kind.COUNTS) {
      (header.target() == VOTE_REDUCTION ? voteReduction : endReduction).onCounts(header);
    } else if (header.channelId() == spec.id()) {
      deliverRequest(new Request(header.source(), header.finalCount(), header.target(), payload));
    } else {
      deliverReply(header.finalCount(), payload);
    }
  }

  private void deliverRequest(Request request) {
    RequestQueue queue = queues.get(attempt.getLocalIndex(request.task));
    queue.requests.add(request);
    queue.signal.wakeFirst();
  }

  private void deliverReply(int id, byte[] payload) {
    Client client = requireNonNull(clientsByRequestId.remove(id), "a reply has no open request");
    client.replies.add(new Reply(id, payload));
    client.replySignal.wakeFirst();
  }

  private void publishVote(int[] totals) {
    refusalCounts = totals;
    signal.wakeAll();
    if (totals.length > 0) {
      publishEnd();
    }
  }

  private void publishEnd() {
    hasEnded = true;
    queues.forEach(queue -> queue.signal.wakeAll());
    attempt.getCompletionSignal().wakeAll();
  }

  /** One lane's end of the exchange. */
  public final class Client {
    private final Router router;
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final Signal replySignal = attempt.createSignal();
    private final BufferBudget.Lease windowLease =
        attempt.createLease(attempt.getBudgets().windows());
    private final BufferBudget.Lease blockLease =
        attempt.createLease(attempt.getBudgets().blocks());
    private final double budgetFraction;
    private long allowedWindowBytes;

    private Client(int task, double budgetFraction) {
      this.budgetFraction = budgetFraction;
      Routing.Hash hash = ((Routing.Lookup) spec.routing()).hash();
      router = new Router(spec, hash, attempt.getLayout(), task);
    }

    /** Fills {@code owners} with the task that serves each row of {@code keys}. */
    public void findOwners(Batch keys, int[] owners) {
      router.routeRows(keys, owners);
    }

    /** Returns the part of {@code bytes} that the lane may hold in the exchange buffers. */
    public long requestLease(long bytes) {
      long maxWindowBytes =
          (long) (budgetFraction * attempt.getBudgets().windows().getTotalBytes());
      long maxBlockBytes = (long) (budgetFraction * attempt.getBudgets().blocks().getTotalBytes());
      allowedWindowBytes = windowLease.requestBytes(Math.min(bytes, maxWindowBytes));
      return allowedWindowBytes
          + blockLease.requestBytes(Math.min(bytes - allowedWindowBytes, maxBlockBytes));
    }

    /** Releases all but {@code bytes} of the exchange buffers, and returns what the lane holds. */
    public long trimLease(long bytes) {
      long blockBytes = blockLease.trimBytes(Math.max(0, bytes - allowedWindowBytes));
      long windowBytes = windowLease.trimBytes(bytes - blockBytes);
      // Lower requests raise the fair share of the other leases.
      var _ = blockLease.requestBytes(blockBytes);
      var _ = windowLease.requestBytes(windowBytes);
      return blockBytes + windowBytes;
    }

    /** Returns the identifier of the request's reply. */
    public int sendRequest(int task, byte[] payload) {
      int id = lastRequestId.incrementAndGet();
      clientsByRequestId.put(id, this);
      int worker = attempt.getLocalWorker();
      if (attempt.isLocalTask(task)) {
        deliverRequest(new Request(worker, id, task, payload));
      } else {
        Messenger.Stream stream = new Messenger.Stream(spec.id(), worker, task);
        messenger.sendRows(attempt.getTaskWorker(task), stream, id, Header.NO_CREDIT, payload);
      }
      return id;
    }

    /** Leaves the cores to this worker's servers while requests wait for them. */
    public void yieldToServers() {
      if (attempt.getOptions().prefersReceivers()) {
        for (RequestQueue queue : queues) {
          queue.idleSignal.await(Wait.LOCAL_THREAD, queue.requests::isEmpty);
        }
      }
    }

    public boolean hasReply() {
      return !replies.isEmpty();
    }

    /** Waits for the reply to any open request. */
    public Reply takeReply() {
      replySignal.await(Wait.REPLY, this::hasReply);
      return replies.remove();
    }

    /** Ends the client, which must have taken the replies to all its requests. */
    public void finish() {
      windowLease.close();
      blockLease.close();
      endReduction.addCounts(new int[0]);
    }
  }
}
