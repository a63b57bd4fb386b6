package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.benchmark.oracle.Oracle;
import dev.trivet.benchmark.oracle.OraclePart;
import dev.trivet.benchmark.oracle.PartialResult;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The {@link Oracle}'s answers for one dataset. It recognizes the variants by their whole text, and
 * keeps the result of the stored rows in a file. Thread-safe.
 */
public final class OracleReference {
  /** Each takes 50 MB at full size. Answers are verified nearly in the order of their snapshots. */
  private static final int MAX_SNAPSHOT_COUNT = 8;

  /** Gives the merged result of all of the oracle's parts. */
  public interface ResultSource {
    PartialResult getResult() throws IOException, SQLException;
  }

  private final Oracle oracle;
  private final long basketCount;
  private final Path file;
  private final Map<String, String> variantNamesBySql;

  /** By their first repeated basket. The last one has no new sales. */
  private final NavigableMap<Long, PartialResult> snapshots = new TreeMap<>();

  OracleReference(SiltmarkWorkload workload, Path cacheDirectory) {
    oracle = new Oracle(workload.getSiltmark());
    basketCount = workload.getSiltmark().baskets.count;
    file = cacheDirectory.resolve(workload.getDatasetName() + "-oracle" + Oracle.VERSION + ".gz");
    Path queryDirectory = WorkloadDirectory.findDirectory().resolve("queries");
    variantNamesBySql =
        new QueryMix(DirectoryWorkload.readQueries(queryDirectory)).getVariantNamesBySql();
  }

  public List<OraclePart> listParts() {
    return oracle.listParts();
  }

  /** Takes the result from {@code source} unless it is cached, so that this machine skips it. */
  public void storeResult(ResultSource source) throws IOException, SQLException {
    FileCache.createOnce(file, partial -> Files.write(partial, source.getResult().encodeBytes()));
  }

  public static PartialResult computeResult(List<OraclePart> parts, int threadCount) {
    try {
      return OraclePart.computeResult(parts, threadCount);
    } catch (InterruptedException error) {
      throw Futures.restoreInterrupt(error);
    }
  }

  boolean coversQuery(Query query) {
    return oracle.hasVariant(getVariantName(query));
  }

  boolean hasChecksumAnswer(Query query) {
    return oracle.hasChecksumAnswer(getVariantName(query));
  }

  Answer getAnswer(Query query) throws IOException, SQLException {
    return getAnswer(query, basketCount);
  }

  /** Returns the answer once new sales have repeated the baskets from the given one on. */
  synchronized Answer getAnswer(Query query, long firstRepeatedBasket)
      throws IOException, SQLException {
    int threadCount = Runtime.getRuntime().availableProcessors();
    if (snapshots.isEmpty()) {
      storeResult(() -> computeResult(listParts(), threadCount));
      snapshots.put(basketCount, PartialResult.decodeBytes(Files.readAllBytes(file)));
    }
    Map.Entry<Long, PartialResult> earlier =
        Objects.requireNonNull(snapshots.ceilingEntry(firstRepeatedBasket));
    PartialResult result = earlier.getValue();
    if (earlier.getKey() > firstRepeatedBasket) {
      OraclePart newSales = oracle.createRepetitionPart(firstRepeatedBasket, earlier.getKey());
      result = computeResult(List.of(newSales), threadCount);
      result.addResult(earlier.getValue());
      if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
        snapshots.remove(snapshots.lowerKey(basketCount));
      }
      snapshots.put(firstRepeatedBasket, result);
    }
    return oracle.createAnswer(getVariantName(query), result, firstRepeatedBasket);
  }

  private String getVariantName(Query query) {
    return variantNamesBySql.getOrDefault(query.sql(), "");
  }
}
