package dev.trivet.benchmark.faults;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One atomic write of the same rows to each of {@code tables}. Row {@code i} refers to row {@code i
 * + 1} of the same load, and the last one to the first.
 *
 * @param labeled whether the load has a label, and is therefore repeated after an error
 */
record LoadSpec(
    int loadId, int rowCount, List<FaultTable> tables, Method method, End end, boolean labeled) {
  private static final long IDS_PER_LOAD = 100_000;
  private static final long MODULUS = 1_000_003;
  static final int INITIAL_ROW_COUNT = 20_000;

  enum Method {
    COPY,
    INSERT_VALUES,
    INSERT_SELECT,
    FILE_LOADER
  }

  enum End {
    AUTOCOMMIT,
    COMMIT,
    ROLLBACK,
    /** The client closes its connection in the open transaction. */
    DISCONNECT
  }

  /** Returns the load that every table starts with. */
  static LoadSpec createInitial(int rowCount) {
    return new LoadSpec(0, rowCount, List.of(FaultTable.values()), Method.COPY, End.COMMIT, false);
  }

  /** A replacement also writes {@code HASHED}, from which a query tells which one it must see. */
  static LoadSpec generate(int loadId, boolean mayReplace, RandomGenerator random) {
    Method method = Choices.choose(List.of(Method.values()), random);
    boolean isLarge = method != Method.INSERT_VALUES && random.nextInt(8) == 0;
    int rowCount = 1 + random.nextInt(isLarge ? 3000 : 100);
    List<FaultTable> tables = new ArrayList<>(FaultTable.APPENDED);
    Collections.shuffle(tables, random);
    boolean labeled = random.nextInt(3) > 0;
    if (method == Method.FILE_LOADER || random.nextInt(4) == 0) {
      return new LoadSpec(
          loadId, rowCount, List.of(tables.getFirst()), method, End.AUTOCOMMIT, labeled);
    }
    End end =
        random.nextInt(4) > 0
            ? End.COMMIT
            : Choices.choose(List.of(End.ROLLBACK, End.DISCONNECT), random);
    if (mayReplace && random.nextInt(3) == 0) {
      return new LoadSpec(
          loadId, rowCount, List.of(FaultTable.REPLACED, FaultTable.HASHED), method, end, false);
    }
    List<FaultTable> written = List.copyOf(tables.subList(0, random.nextInt(2, tables.size() + 1)));
    return new LoadSpec(loadId, rowCount, written, method, end, labeled);
  }

  /** Returns the amount of the row at {@code index}, which wraps around. */
  long computeAmount(int index) {
    long residue = computeId(index) % MODULUS;
    return residue * residue % MODULUS;
  }

  String formatCsv() {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> formatRow(index, ""))
        .collect(joining("\n", FaultTable.COLUMN_NAMES + "\n", "\n"));
  }

  String formatValues() {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> formatRow(index, "'"))
        .collect(joining("), (", "VALUES (", ")"));
  }

  String formatSelect() {
    return ("SELECT id, %1$d, %2$d + (id - %2$d + 1) %% %3$d, (id %% %4$d) * (id %% %4$d) %% %4$d, 'row ' || id"
            + " FROM (SELECT %2$d + i::BIGINT AS id FROM generate_series(0, %3$d - 1) i) s")
        .formatted(loadId, computeId(0), rowCount, MODULUS);
  }

  private String formatRow(int index, String quote) {
    long id = computeId(index);
    return "%d,%d,%d,%d,%srow %d%s"
        .formatted(id, loadId, computeId(index + 1), computeAmount(index), quote, id, quote);
  }

  private long computeId(int index) {
    return loadId * IDS_PER_LOAD + index % rowCount;
  }
}
