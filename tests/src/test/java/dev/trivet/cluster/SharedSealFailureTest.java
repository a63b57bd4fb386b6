package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.coordinator.transaction.Load;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.SharedSeals.OfferSections;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A load that is large enough for its replicas to share the encoding. */
class SharedSealFailureTest extends LoadFixture {
  private static final int ROW_COUNT = 1_600_000;

  @Test
  void loadOutlastsAnEncoderThatCrashesAfterItsOffer() {
    startClusterWithTable(InProcessOptions.ofWorkers(3));
    AtomicReference<String> crashedId = new AtomicReference<>();
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof OfferSections offer
                    && crashedId.compareAndSet(null, offer.encoderId())) {
                  cluster.killNode(offer.encoderId());
                }
              });
    }
    long[] ids = LongStream.range(0, ROW_COUNT).toArray();
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      Load load = transaction.beginLoad(tableId, null);
      LoadWriter writer =
          new LoadWriter(cluster.getNode(COORDINATOR).getTransport(), load.getTarget(), 1 << 20);
      writer.accept(new Batch(ROW_COUNT, new LongVector(ids, null)));
      writer.finish();
      load.finish(writer.getSummary());
      transaction.commit();
    }
    assertThat(crashedId.get()).isNotNull();
    waitForExactlyTwoCopies();
    try (CatalogSnapshot snapshot = openSnapshot(COORDINATOR)) {
      String readerId =
          cluster.getWorkerIds().stream().filter(cluster::isRunning).findAny().orElseThrow();
      assertThat(scanRows(snapshot, readerId)).isEqualTo(ids);
      assertThat(snapshot.getTable(tableId).statistics().columns().getFirst().domain())
          .isEqualTo(Domain.ofRange(false, 0, ROW_COUNT - 1));
    }
  }
}
