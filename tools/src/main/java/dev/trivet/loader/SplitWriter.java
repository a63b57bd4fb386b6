package dev.trivet.loader;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the splits of a load straight to the workers. */
final class SplitWriter {

  private static final int THREADS_PER_EVENT_LOOP = 8;

  record WrittenRows(WriteSummary summary, RowChecksum checksum) {}

  private SplitWriter() {}

  static WrittenRows writeAll(
      LoadTicket ticket,
      MultisetHash.@Nullable Scheme hashScheme,
      List<Split> splits,
      LoadRequest request,
      WorkerFailureCheck failureCheck) {
    LoadTarget target = ticket.target();
    try (SplitReader reader =
            new SplitReader(
                splits,
                target.layout().getTypes(),
                hashScheme,
                request,
                LoadWriter.estimateClientBytes(target));
        Transport transport =
            new Transport(createConfig(ticket, request, reader.getThreadCount()))) {
      ticket
          .workers()
          .forEach(worker -> transport.setAddress(worker.nodeId(), worker.toSocketAddress()));
      List<WriteSummary> summaries =
          reader.runThreads(() -> writeSplits(reader, transport, ticket, failureCheck));
      return new WrittenRows(WriteSummary.mergeAll(target, summaries), reader.getChecksum());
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
    reader.drainSplits(ticket.defaults(), writer::accept);
    writer.finish();
    return writer.getSummary();
  }
}
