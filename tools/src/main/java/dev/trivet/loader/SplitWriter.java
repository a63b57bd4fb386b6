package dev.trivet.loader;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.io.Futures;
import dev.trivet.io.Transport;
import dev.trivet.io.TransportConfig;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadTicket;
import dev.trivet.storage.LoadTarget;
import dev.trivet.storage.LoadWriter;
import dev.trivet.storage.WriteSummary;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** One thread's share of a load: it takes splits from a shared queue until none is left. */
record SplitWriter(Transport transport, LoadTarget target, Queue<Split> splits) {

  private static final int THREADS_PER_EVENT_LOOP = 8;

  /** Writes all splits to the workers. The first failure stops the other threads. */
  static WriteSummary writeAll(LoadTicket ticket, List<Split> splits, LoadRequest request) {
    long threadBytes =
        LoadWriter.estimateClientBytes(ticket.target())
            + splits.stream().mapToLong(Split::readerBytes).reduce(0, Math::max);
    int threadCount =
        WriterBudget.PROCESS.reserveThreads(
            Math.clamp(splits.size(), 1, request.threadCount()), threadBytes);
    try {
      return runWriters(ticket, splits, request, threadCount);
    } finally {
      WriterBudget.PROCESS.releaseThreads(threadCount, threadBytes);
    }
  }

  private static WriteSummary runWriters(
      LoadTicket ticket, List<Split> splits, LoadRequest request, int threadCount) {
    TransportConfig config =
        new TransportConfig(
            "loader-" + UUID.randomUUID(),
            System.currentTimeMillis(),
            null,
            ticket.token(),
            Math.ceilDiv(threadCount, THREADS_PER_EVENT_LOOP),
            null,
            SqlUrl.parse(request.url()).requiresTls());
    try (Transport transport = new Transport(config);
        ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      ticket
          .workers()
          .forEach(
              worker ->
                  transport.setAddress(
                      worker.nodeId(), new InetSocketAddress(worker.host(), worker.port())));
      SplitWriter writer =
          new SplitWriter(transport, ticket.target(), new ConcurrentLinkedQueue<>(splits));
      try {
        return WriteSummary.mergeAll(
            ticket.target(),
            Futures.awaitAll(
                Stream.generate(() -> CompletableFuture.supplyAsync(writer::writeSplits, threads))
                    .limit(threadCount)
                    .toList()));
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private WriteSummary writeSplits() {
    LoadWriter writer = new LoadWriter(transport, target, LoadWriter.getClientBufferBytes(target));
    for (Split split; (split = splits.poll()) != null; ) {
      writeSplit(split, writer);
    }
    writer.finish();
    return writer.getSummary();
  }

  private static void writeSplit(Split split, LoadWriter writer) {
    try (BatchReader reader = InputFiles.readFile(split.file(), split.opener())) {
      for (Batch batch; (batch = InputFiles.readFile(split.file(), reader::read)) != null; ) {
        Futures.checkInterrupted();
        writer.accept(batch);
      }
    }
  }
}
