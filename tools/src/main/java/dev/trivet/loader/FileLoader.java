package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadDescription;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Loads files, or batches in memory, into one table, all or nothing. */
public final class FileLoader {
  /** Held, because a logger that is collected forgets its level. */
  private static final Logger HARDWOOD_LOG = Logger.getLogger("dev.hardwood");

  static {
    HARDWOOD_LOG.setLevel(Level.SEVERE);
    ParquetMemory.limitReadAhead();
  }

  private FileLoader() {}

  public static LoadResult load(LoadRequest request) {
    return load(request, LoadListener.NONE);
  }

  /** Returns once the load is acknowledged. */
  public static LoadResult load(LoadRequest request, LoadListener listener) {
    try (HardwoodContext context = HadoopLz4Decompressor.createContext(request.threadCount())) {
      InputFiles files = InputFiles.open(request, listener, context);
      return load(request, files, listener);
    }
  }

  /**
   * Loads batches that the caller produces, in place of the request's files. The table must exist.
   *
   * @param columnTypes of the batches, which must be the table's
   * @param openers each gives a disjoint part of the rows, and is called once, on any thread
   */
  public static LoadResult loadBatches(
      LoadRequest request, List<DataType> columnTypes, List<Callable<BatchReader>> openers) {
    return load(request, new BatchInput(request.table(), columnTypes, openers), LoadListener.NONE);
  }

  private static LoadResult load(LoadRequest request, LoadInput input, LoadListener listener) {
    try (LoadSession session = LoadSession.openWritableSession(request)) {
      boolean isNewTable = request.createTable() && !session.hasTable();
      if (isNewTable) {
        listener.reportNotice(session.createTable(input.readUnchanged(input::inferColumns)));
      }
      Optional<LoadTicket> ticket = session.beginLoad();
      LoadDescription description = session.describeTable();
      if (ticket.isEmpty()) {
        session.recordChecksum(
            readSplits(
                input,
                description.columns(),
                Set.of(),
                listener,
                splits -> SplitReader.computeChecksum(splits, description, request)));
        boolean _ = session.commitLoad();
        return new LoadResult(0, input.getFileCount(), true);
      }
      long startNanos = System.nanoTime();
      Set<Integer> defaultIndexes = ticket.get().defaults().keySet();
      List<ColumnLayout> columns = ticket.get().target().layout().columns();
      SplitWriter.WrittenRows rows =
          readSplits(
              input,
              columns,
              defaultIndexes,
              listener,
              splits -> {
                reportAbsentColumns(splits, columns, defaultIndexes, listener);
                return SplitWriter.writeAll(
                    ticket.get(), description.hashScheme(), splits, request, session);
              });
      if (request.replaceRows() && !isNewTable) {
        checkReplacement(request, rows.checksum().rowCount());
      }
      session.recordChecksum(rows.checksum());
      WriteSummary summary = rows.summary();
      if (summary != null) {
        session.finishLoad(summary, Duration.ofNanos(System.nanoTime() - startNanos));
      }
      boolean isStored = session.commitLoad() && summary != null;
      return new LoadResult(
          isStored ? rows.checksum().rowCount() : 0, input.getFileCount(), !isStored);
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }

  /** Throws if the login fails or the table is missing, before any input is consumed. */
  static void checkTarget(LoadRequest request) {
    try (LoadSession session = LoadSession.openWritableSession(request)) {
      if (!request.createTable() && !session.hasTable()) {
        throw new TrivetException(
            SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(request.table()));
      }
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }

  /** A failed export often leaves a file without rows. */
  private static void checkReplacement(LoadRequest request, long rowCount) {
    if (rowCount == 0 && !request.options().allowEmpty()) {
      throw new TrivetException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the input has no rows, so --replace would leave table %s empty; --allow-empty permits that"
              .formatted(request.table()));
    }
  }

  /** Gives {@code reading} the splits, and then checks what only the whole input shows. */
  private static <T> T readSplits(
      LoadInput input,
      List<ColumnLayout> columns,
      Set<Integer> defaultIndexes,
      LoadListener listener,
      Function<List<Split>, T> reading) {
    T result =
        input.readUnchanged(
            () -> {
              List<Split> splits = input.createSplits(columns, defaultIndexes);
              listener.reportTotal(splits.stream().mapToLong(Split::sizeBytes).sum());
              return reading.apply(splits);
            });
    input.checkUnambiguous();
    return result;
  }

  private static void reportAbsentColumns(
      List<Split> splits,
      List<ColumnLayout> columns,
      Set<Integer> defaultIndexes,
      LoadListener listener) {
    Set<Integer> reported = new HashSet<>();
    for (Split split : splits) {
      for (int column : split.absentColumns()) {
        if (reported.add(column)) {
          listener.reportNotice(
              "%s: column \"%s\" is missing, and is loaded as %s"
                  .formatted(
                      split.name(),
                      columns.get(column).name(),
                      defaultIndexes.contains(column) ? "its default" : "NULL"));
        }
      }
    }
  }
}
