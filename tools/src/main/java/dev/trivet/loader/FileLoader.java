package dev.trivet.loader;

import dev.hardwood.HardwoodContext;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadDescription;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Loads files into one table, all or nothing. */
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
      try (LoadSession session = LoadSession.openWritableSession(request)) {
        boolean isNewTable = request.createTable() && !session.hasTable();
        if (isNewTable) {
          listener.reportNotice(session.createTable(files.readUnchanged(files::inferColumns)));
        }
        Optional<LoadTicket> ticket = session.beginLoad();
        LoadDescription description = session.describeTable();
        if (ticket.isEmpty()) {
          session.recordChecksum(
              readFiles(
                  files,
                  description.columns(),
                  Set.of(),
                  listener,
                  splits -> SplitReader.computeChecksum(splits, description, request)));
          boolean _ = session.commitLoad();
          return new LoadResult(0, files.getFileCount(), true);
        }
        long startNanos = System.nanoTime();
        Set<Integer> defaultIndexes = ticket.get().defaults().keySet();
        List<ColumnLayout> columns = ticket.get().target().layout().columns();
        SplitWriter.WrittenRows rows =
            readFiles(
                files,
                columns,
                defaultIndexes,
                listener,
                splits -> {
                  reportAbsentColumns(splits, columns, defaultIndexes, listener);
                  try {
                    return SplitWriter.writeAll(
                        ticket.get(),
                        description.hashScheme(),
                        splits,
                        request,
                        session.createFailureCheck(ticket.get()));
                  } catch (TrivetException error) {
                    throw session.explainWriteError(error);
                  }
                });
        if (request.replaceRows() && !isNewTable) {
          checkReplacement(request, rows.summary().getRowCount());
        }
        session.recordChecksum(rows.checksum());
        session.finishLoad(rows.summary(), Duration.ofNanos(System.nanoTime() - startNanos));
        boolean isStored = session.commitLoad();
        return new LoadResult(
            isStored ? rows.summary().getRowCount() : 0, files.getFileCount(), !isStored);
      }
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
  private static <T> T readFiles(
      InputFiles files,
      List<ColumnLayout> columns,
      Set<Integer> defaultIndexes,
      LoadListener listener,
      Function<List<Split>, T> reading) {
    T result =
        files.readUnchanged(
            () -> {
              List<Split> splits = files.createSplits(columns, defaultIndexes);
              listener.reportTotal(splits.stream().mapToLong(Split::sizeBytes).sum());
              return reading.apply(splits);
            });
    files.checkUnambiguous();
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
                      split.file(),
                      columns.get(column).name(),
                      defaultIndexes.contains(column) ? "its default" : "NULL"));
        }
      }
    }
  }
}
