package dev.trivet.loader;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the splits of a load straight to the workers. */
final class SplitWriter {

  private static final int THREADS_PER_EVENT_LOOP = 8;

  /**
   * The outcome of all parts of a load.
   *
   * @param summary that of the last part, which is not yet finished; null if another load has
   *     committed the label since the first part began
   */
  record WrittenRows(@Nullable WriteSummary summary, RowChecksum checksum) {}

  private SplitWriter() {}

  /** Finishes each part but the last, and begins the next in the same transaction. */
  static WrittenRows writeAll(
      LoadTicket firstTicket,
      MultisetHash.@Nullable Scheme hashScheme,
      List<Split> splits,
      LoadRequest request,
      LoadSession session) {
    LoadTarget target = firstTicket.target();
    try (SplitReader reader =
        new SplitReader(
            splits,
            target.layout().getTypes(),
            hashScheme,
            request,
            LoadWriter.estimateClientBytes(target),
            firstTicket.maxStagedBytes())) {
      for (LoadTicket ticket = firstTicket; ticket != null; ) {
        long startNanos = System.nanoTime();
        WriteSummary summary = writePart(reader, ticket, request, session);
        if (!reader.startNextPart()) {
          return new WrittenRows(summary, reader.getChecksum());
        }
        session.finishLoad(summary, Duration.ofNanos(System.nanoTime() - startNanos));
        ticket = session.beginNextLoad(ticket).orElse(null);
      }
      reader.skipSplits(firstTicket.defaults());
      return new WrittenRows(null, reader.getChecksum());
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }

  private static WriteSummary writePart(
      SplitReader reader, LoadTicket ticket, LoadRequest request, LoadSession session) {
    WorkerFailureCheck failureCheck = session.createFailureCheck(ticket);
    try (Transport transport =
        new Transport(createConfig(ticket, request, reader.getThreadCount()))) {
      ticket
          .workers()
          .forEach(worker -> transport.setAddress(worker.nodeId(), worker.toSocketAddress()));
      return WriteSummary.mergeAll(
          ticket.target(),
          reader.runThreads(() -> writeSplits(reader, transport, ticket, failureCheck)));
    } catch (TrivetException error) {
      throw session.explainWriteError(error);
    }
  }

  private static TransportConfig createConfig(
      LoadTicket ticket, LoadRequest request, int threadCount) {
    return new TransportConfig(
        "loader-" + UUID.randomUUID(),
        System.currentTimeMillis(),
        null,
        ticket.token(),
        Math.ceilDiv(threadCount, THREADS_PER_EVENT_LOOP),
        null,
        SqlUrl.parse(request.url()).requiresTls());
  }

  private static WriteSummary writeSplits(
      SplitReader reader, Transport transport, LoadTicket ticket, WorkerFailureCheck failureCheck) {
    LoadTarget target = ticket.target();
    LoadWriter writer =
        LoadWriter.createForClient(transport, target, LoadWriter.getClientBufferBytes(target));
    writer.setRemoteFailureCheck(failureCheck::canOmitWorker);
    reader.drainSplits(ticket.defaults(), writer::accept, writer::getStagedBytes);
    writer.finish();
    return writer.getSummary();
  }
}
