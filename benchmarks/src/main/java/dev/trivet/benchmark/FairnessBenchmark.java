package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.io.Clock;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Measures one analyst's waits alone, and while another user keeps many queries submitted. */
public final class FairnessBenchmark {
  private static final String ANALYST = "fairness_analyst";
  private static final String HEAVY_USER = "fairness_heavy_user";
  private static final double PERCENTILE = 0.95;

  /** The analyst's mean pause before a query, as a multiple of that query's time alone. */
  private static final double PAUSE_FACTOR = 2;

  /**
   * The other user's traffic.
   *
   * @param queries what it draws from, uniformly
   * @param queryCount how many it keeps submitted
   * @param isSameUser whether it logs in as the analyst, which disables the sharing between users
   */
  public record Backlog(List<Query> queries, int queryCount, boolean isSameUser) {}

  private final QueryBenchmark base;
  private final Backlog backlog;
  private final PrintWriter output;
  private final String password = UUID.randomUUID().toString();
  private final Map<Query, Answer> referenceAnswers = new HashMap<>();
  private final Map<Query, Double> warmupSeconds = new HashMap<>();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicInteger backlogAnswerCount = new AtomicInteger();
  private volatile boolean isStopping;

  public FairnessBenchmark(QueryBenchmark base, Backlog backlog, PrintWriter output)
      throws IOException, SQLException {
    this.base = base;
    this.backlog = backlog;
    this.output = output;
    for (Query query : Stream.concat(base.queries().stream(), backlog.queries.stream()).toList()) {
      referenceAnswers.put(query, base.dataset().getReferenceAnswer(query));
    }
  }

  /** Alternates passes alone and beside the backlog. Returns whether every answer was right. */
  public boolean run(String url) throws SQLException {
    List<Double> aloneSeconds = new ArrayList<>();
    List<Double> sharedSeconds = new ArrayList<>();
    try (Connection administrator = SqlUrl.parse(url).connect()) {
      for (String userName : List.of(ANALYST, HEAVY_USER)) {
        Jdbc.execute(
            administrator,
            "DROP USER IF EXISTS %1$s; CREATE USER %1$s READ ONLY PASSWORD '%2$s'"
                .formatted(userName, password));
      }
      try (Connection analyst = connectAs(url, ANALYST)) {
        for (int pass = 0; pass <= base.options().warmupCount(); pass++) {
          base.queries().forEach(query -> warmupSeconds.put(query, timeQuery(analyst, query)));
        }
        if (failureCount.get() > 0) {
          return false;
        }
        for (int pass = 0; pass < base.options().runCount(); pass++) {
          aloneSeconds.addAll(timePass(analyst, pass, "alone"));
          sharedSeconds.addAll(timeSharedPass(url, analyst, pass));
        }
      } finally {
        Jdbc.execute(administrator, "DROP USER %s, %s".formatted(ANALYST, HEAVY_USER));
      }
    }
    printWaits("all passes alone", aloneSeconds);
    printWaits("all passes beside the backlog", sharedSeconds);
    output.printf(
        "the 95th percentile grows %.2f times beside %d queries; the backlog got %d answers; %d failures%n",
        Statistics.computePercentile(sharedSeconds, PERCENTILE)
            / Statistics.computePercentile(aloneSeconds, PERCENTILE),
        backlog.queryCount,
        backlogAnswerCount.get(),
        failureCount.get());
    return failureCount.get() == 0;
  }

  private List<Double> timeSharedPass(String url, Connection analyst, int pass)
      throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        while (connections.size() < backlog.queryCount) {
          Connection connection = connectAs(url, backlog.isSameUser ? ANALYST : HEAVY_USER);
          connections.add(connection);
          SplittableRandom random =
              new SplittableRandom((long) pass * backlog.queryCount + connections.size());
          clients.execute(() -> submitUntilStopped(connection, random));
        }
        return timePass(analyst, pass, "beside the backlog");
      } finally {
        isStopping = true;
        for (Connection connection : connections) {
          connection.abort(Runnable::run);
        }
      }
    } finally {
      isStopping = false;
    }
  }

  private void submitUntilStopped(Connection connection, SplittableRandom random) {
    while (Double.isFinite(
        timeQuery(connection, backlog.queries.get(random.nextInt(backlog.queries.size()))))) {
      backlogAnswerCount.incrementAndGet();
    }
  }

  /** Both kinds of pass have the same order and pauses. */
  private List<Double> timePass(Connection analyst, int pass, String description) {
    Random random = new Random(pass);
    List<Query> queries = new ArrayList<>(base.queries());
    Collections.shuffle(queries, random);
    List<Double> waitSeconds = new ArrayList<>();
    StringJoiner details = new StringJoiner(" ", "  ", "");
    for (Query query : queries) {
      double pauseSeconds =
          random.nextDouble(2 * PAUSE_FACTOR) * warmupSeconds.getOrDefault(query, 0.0);
      Clock.getSystemClock().sleep(Duration.ofNanos((long) (1e9 * pauseSeconds)));
      waitSeconds.add(timeQuery(analyst, query));
      details.add("%s %.2f".formatted(query.name(), waitSeconds.getLast()));
    }
    printWaits("pass %d %s".formatted(pass + 1, description), waitSeconds);
    output.println(details);
    return waitSeconds;
  }

  /** Returns the wait in seconds, which is infinite after an error or a wrong answer. */
  private double timeQuery(Connection connection, Query query) {
    long startNanos = System.nanoTime();
    Optional<String> failure;
    try {
      Answer answer = Answer.fetch(connection, query.sql());
      double waitSeconds = (System.nanoTime() - startNanos) / 1e9;
      failure =
          new AnswerVerifier(query.sql(), Objects.requireNonNull(referenceAnswers.get(query)))
              .findDifference(answer);
      if (failure.isEmpty()) {
        return waitSeconds;
      }
    } catch (SQLException error) {
      failure = Optional.of(error.toString()).filter(_ -> !isStopping);
    }
    if (failure.isPresent()) {
      failureCount.incrementAndGet();
      output.printf("%s failed: %s%n", query.name(), failure.get());
    }
    return Double.POSITIVE_INFINITY;
  }

  private Connection connectAs(String url, String userName) throws SQLException {
    String userUrl = url.replaceFirst("//([^/]*@)?", "//" + userName + ":" + password + "@");
    Connection connection =
        SqlUrl.parse(userUrl + (url.contains("?") ? "&" : "?") + "loadBalanceHosts=true").connect();
    Jdbc.applySettings(connection, base.options().settings());
    return connection;
  }

  private void printWaits(String description, List<Double> waitSeconds) {
    output.printf(
        "%s: %d queries, median %.2f s, 95th percentile %.2f s%n",
        description,
        waitSeconds.size(),
        Statistics.computeMedian(waitSeconds),
        Statistics.computePercentile(waitSeconds, PERCENTILE));
  }
}
