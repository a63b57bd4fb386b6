package dev.trivet.storage.write;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.repair.SectionCopier;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts and encodes each section of a large load once. A worker first seals the buckets of which it
 * is the encoder, and offers them to their other replicas. It then copies what the other encoders
 * offer. It keeps all staged rows until then, and itself encodes each bucket that is late or cannot
 * be copied, so a seal never depends on another worker.
 */
public final class SharedSeals {
  private static final Logger LOG = LoggerFactory.getLogger(SharedSeals.class);

  /** A worker waits for offers as long as its own buckets took, and this much longer. */
  private static final Duration MIN_OFFER_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Says that {@code encoderId} has synced the buckets of which it is the encoder.
   *
   * @param domains of all their rows. The coordinator may never get the encoder's own reply.
   */
  @MessageId("storage.offer_sections")
  public record OfferSections(long loadId, String encoderId, List<ObservedDomain> domains)
      implements Request<Void> {}

  private final Transport transport;
  private final SectionStore store;
  private final SectionCopier copier;

  /** For each running seal, the offer of each other encoder. */
  private final Map<Long, Map<String, CompletableFuture<OfferSections>>> offersByLoad =
      new ConcurrentHashMap<>();

  public SharedSeals(Transport transport, SectionStore store, SectionCopier copier) {
    this.transport = transport;
    this.store = store;
    this.copier = copier;
    transport.registerAction(OfferSections.class, this::acceptOffer);
  }

  /**
   * Stores all buckets of {@code request}, and returns domains that cover them.
   *
   * @param encodeBuckets seals some of the buckets from their staged rows
   */
  List<ObservedDomain> writeSections(
      SealLoad request, Function<SealLoad, List<ObservedDomain>> encodeBuckets) {
    // A repeated request has no exact domains to offer.
    if (request.replicaIds().isEmpty()
        || Arrays.stream(request.buckets())
            .anyMatch(bucket -> store.isIntact(request.loadId(), bucket))) {
      return encodeBuckets.apply(request);
    }
    String nodeId = transport.getNodeId();
    Map<String, CompletableFuture<OfferSections>> offers =
        request.replicaIds().stream()
            .map(List::getFirst)
            .filter(encoderId -> !encoderId.equals(nodeId))
            .distinct()
            .collect(Collectors.toMap(encoderId -> encoderId, _ -> new CompletableFuture<>()));
    offersByLoad.put(request.loadId(), offers);
    try {
      long startNanos = System.nanoTime();
      SealLoad own =
          selectBuckets(request, i -> request.replicaIds().get(i).getFirst().equals(nodeId));
      List<ObservedDomain> domains = encodeBuckets.apply(own);
      sendOffers(own, domains);
      boolean _ =
          Futures.awaitQuietly(
              offers.values(), MIN_OFFER_TIMEOUT.plusNanos(System.nanoTime() - startNanos));
      Map<String, OfferSections> received = Futures.getResults(offers);
      copySections(
          selectBuckets(
              request, i -> received.containsKey(request.replicaIds().get(i).getFirst())));
      SealLoad remainder =
          selectBuckets(request, i -> !store.isIntact(request.loadId(), request.buckets()[i]));
      return received.values().stream()
          .map(OfferSections::domains)
          .reduce(
              ObservedDomain.mergeColumns(domains, encodeBuckets.apply(remainder)),
              ObservedDomain::mergeColumns);
    } finally {
      offersByLoad.remove(request.loadId());
    }
  }

  private void acceptOffer(OfferSections offer) {
    var expected = offersByLoad.getOrDefault(offer.loadId(), Map.of()).get(offer.encoderId());
    if (expected != null) {
      expected.complete(offer);
    }
  }

  /** A lost offer only costs its receiver time. */
  private void sendOffers(SealLoad own, List<ObservedDomain> domains) {
    List<String> receiverIds =
        own.replicaIds().stream().flatMap(nodeIds -> nodeIds.stream().skip(1)).distinct().toList();
    var _ =
        transport.callAll(
            receiverIds, new OfferSections(own.loadId(), transport.getNodeId(), domains));
  }

  private void copySections(SealLoad offered) {
    List<SectionSource> sources = new ArrayList<>();
    for (int i = 0; i < offered.buckets().length; i++) {
      sources.add(
          new SectionSource(offered.buckets()[i], offered.replicaIds().get(i).subList(0, 1)));
    }
    try {
      var _ = copier.copySections(new CopySections(offered.loadId(), sources));
    } catch (TrivetException error) {
      Futures.checkInterrupted();
      LOG.info(
          "encoding the sections of load {} that could not be copied: {}",
          offered.loadId(),
          error.getMessage());
    }
  }

  /** Returns the request for the buckets whose index passes {@code isSelected}. */
  private static SealLoad selectBuckets(SealLoad request, IntPredicate isSelected) {
    int[] indexes = IntStream.range(0, request.buckets().length).filter(isSelected).toArray();
    return new SealLoad(
        request.loadId(),
        request.layout(),
        request.bucketCount(),
        Arrays.stream(indexes).map(i -> request.buckets()[i]).toArray(),
        Arrays.stream(indexes).mapToLong(i -> request.rowCounts()[i]).toArray(),
        Arrays.stream(indexes).mapToObj(request.replicaIds()::get).toList());
  }
}
