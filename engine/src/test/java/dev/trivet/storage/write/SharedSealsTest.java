package dev.trivet.storage.write;

import static dev.trivet.storage.StorageCluster.BUCKET_COUNT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static dev.trivet.storage.StorageCluster.describeLoad;
import static dev.trivet.storage.StorageCluster.toRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import dev.trivet.storage.write.SharedSeals.OfferSections;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a encodes the even buckets, and b the odd ones. */
class SharedSealsTest {
  private static final TableLayout LAYOUT = EventTable.createLayout(Distribution.HASH);
  private static final Batch ROWS = EventTable.createRows(0, 5000);

  private StorageCluster cluster;
  private LoadTarget target;
  private WriteSummary summary;

  @BeforeEach
  void stageRows(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
    target = cluster.createTarget(LAYOUT);
    summary = cluster.writeRows(target, ROWS);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void replicaCopiesWhatItsEncoderOffers() {
    // Without its staged rows, b can only copy.
    cluster.restartNode("b");
    SealedSections originals = cluster.sealLoad("a", target, summary);
    CompletableFuture<SealedSections> copies =
        cluster.client.call("b", createRequest(List.of("a", "b"), List.of("a", "b")));
    while (!Futures.awaitQuietly(List.of(copies), Duration.ofMillis(10))) {
      cluster.call("b", new OfferSections(target.loadId(), "a", originals.domains()));
    }
    assertHasAllRows("b", Futures.await(copies));
  }

  @Test
  void replicasThatShareTheWorkEndAlike() {
    CompletableFuture<SealedSections> first = startSeal("a");
    CompletableFuture<SealedSections> second = startSeal("b");
    assertThat(getChecksums(Futures.await(first))).isEqualTo(getChecksums(Futures.await(second)));
    assertHasAllRows("b", Futures.await(second));
  }

  @Test
  void replicaEncodesTheBucketsOfAnEncoderThatIsDown() {
    cluster.stopNode("a");
    assertHasAllRows("b", Futures.await(startSeal("b")));
  }

  @Test
  void replicaEncodesTheOfferedBucketsThatItCannotCopy() {
    cluster
        .getNode("a")
        .transport()
        .setRequestInterceptor(
            request -> {
              if (!(request instanceof SealLoad || request instanceof OfferSections)) {
                throw new TrivetException(SqlState.IO_ERROR, "the disk has failed");
              }
            });
    CompletableFuture<SealedSections> second = startSeal("b");
    assertThat(getChecksums(Futures.await(startSeal("a"))))
        .isEqualTo(getChecksums(Futures.await(second)));
    assertHasAllRows("b", Futures.await(second));
  }

  private CompletableFuture<SealedSections> startSeal(String nodeId) {
    return cluster.client.call(nodeId, createRequest(List.of("a", "b"), List.of("b", "a")));
  }

  private SealLoad createRequest(List<String> evenReplicaIds, List<String> oddReplicaIds) {
    return new SealLoad(
        target.loadId(),
        LAYOUT,
        BUCKET_COUNT,
        summary.getBuckets().stream().toArray(),
        summary.bucketRowCounts(),
        List.of(evenReplicaIds, oddReplicaIds, evenReplicaIds, oddReplicaIds));
  }

  /** Compares with a load of the same rows that {@code nodeId} encodes alone. */
  private void assertHasAllRows(String nodeId, SealedSections sealed) {
    LoadTarget reference = cluster.createTarget(LAYOUT);
    SealedSections expected =
        cluster.sealLoad(nodeId, reference, cluster.writeRows(reference, ROWS));
    assertThat(sealed.domains()).isEqualTo(expected.domains());
    assertThat(getChecksums(sealed)).isEqualTo(getChecksums(expected));
    assertThat(
            countRows(
                cluster.scanRows(
                    nodeId, createFullScan(createVersion(LAYOUT, describeLoad(target, summary))))))
        .isEqualTo(countRows(toRows(ROWS)));
  }

  private static List<Integer> getChecksums(SealedSections sealed) {
    return sealed.sections().stream().map(SectionSummary::checksum).toList();
  }
}
