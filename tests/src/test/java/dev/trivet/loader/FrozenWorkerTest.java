package dev.trivet.loader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.HardwoodContext;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.io.Futures;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.write.AppendPermits.AcquirePermit;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.WriteSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FrozenWorkerTest {
  private static final String VICTIM = "worker-1";

  @TempDir Path directory;
  private final CompletableFuture<Void> thaw = new CompletableFuture<>();

  /** Bug 2781. Without the failure check, the failure is "no reply within 8000 ms". */
  @Test
  void loaderOmitsAFailedWorkerWithoutATimeout() throws IOException, SQLException {
    Path file =
        Files.write(
            directory.resolve("rows.csv"),
            Stream.concat(Stream.of("id"), IntStream.rangeClosed(1, 1000).mapToObj(String::valueOf))
                .toList());
    try (InProcessCluster cluster =
            InProcessCluster.start(
                directory.resolve("cluster"),
                InProcessOptions.ofWorkers(3).withTiming(InProcessOptions.QUICK_FAILURES));
        SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("CREATE TABLE target (id bigint)");
      LoadRequest request = LoadRequest.of(cluster.getUrl(), "target", List.of(file));
      try (HardwoodContext context = HadoopLz4Decompressor.createContext(1);
          LoadSession session = new LoadSession(request)) {
        LoadTicket ticket = session.beginLoad().orElseThrow();
        List<Split> splits =
            InputFiles.open(request, LoadListener.NONE, context)
                .createSplits(ticket.target().layout().columns(), Set.of());
        freezeVictim(cluster);
        WriteSummary summary =
            requireNonNull(SplitWriter.writeAll(ticket, null, splits, request, session).summary());
        assertThat(summary.failedNodes()).isEqualTo(Map.of(VICTIM, "node worker-1 is unreachable"));
        session.finishLoad(summary, Duration.ZERO);
        assertThat(session.commitLoad()).isTrue();
      } finally {
        thaw.complete(null);
      }
      client.assertRows("SELECT count(*), sum(id) FROM target", "1000|500500");
    }
  }

  /** A partition alone would not affect the loader. */
  private void freezeVictim(InProcessCluster cluster) {
    cluster
        .getNode(VICTIM)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof AppendRows || request instanceof AcquirePermit) {
                Futures.await(thaw.copy());
              }
            });
    cluster.partitionNodes(Set.of(VICTIM));
    InProcessCluster.waitUntil(
        "the worker has failed",
        () -> !cluster.getCoordinator("coordinator-0").getMembership().isUp(VICTIM));
  }
}
