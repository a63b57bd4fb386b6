package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.format.Checksums;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads staged batches. Spilled ones are read in file order, adjacent ones with one request. */
record StagedBatchReader(long loadId, DiskSet disks, IoAccount account) {
  private static final int QUEUED_READ_COUNT = 4;

  /** A spilled batch, and its index in the result. */
  private record SpilledBatch(int index, StagedBatch.Location location, int length) {
    long getEnd() {
      return location.offset() + length;
    }
  }

  private record Read(List<SpilledBatch> batches, CompletableFuture<byte[]> bytes) {}

  /** Returns the bytes of each of {@code batches}. */
  List<byte[]> readBatches(List<StagedBatch> batches) {
    byte[][] contents = new byte[batches.size()][];
    List<SpilledBatch> spilled = new ArrayList<>();
    for (int i = 0; i < contents.length; i++) {
      byte[] bytes = batches.get(i).getBytes();
      if (bytes == null) {
        spilled.add(new SpilledBatch(i, batches.get(i).getLocation(), batches.get(i).length));
      } else {
        contents[i] = bytes;
      }
    }
    Deque<Read> reads = new ArrayDeque<>();
    for (List<SpilledBatch> adjacent : groupRequests(spilled)) {
      StagedBatch.Location start = adjacent.getFirst().location;
      int length = (int) (adjacent.getLast().getEnd() - start.offset());
      reads.add(new Read(adjacent, start.file().readAsync(start.offset(), length, account)));
      if (reads.size() == QUEUED_READ_COUNT) {
        finishRead(reads.remove(), contents);
      }
    }
    reads.forEach(read -> finishRead(read, contents));
    return List.of(contents);
  }

  private List<List<SpilledBatch>> groupRequests(List<SpilledBatch> spilled) {
    spilled.sort(
        Comparator.<SpilledBatch, String>comparing(batch -> batch.location.file().getName())
            .thenComparingLong(batch -> batch.location.offset()));
    int requestBytes = disks.getRequestBytes();
    List<List<SpilledBatch>> requests = new ArrayList<>();
    for (SpilledBatch batch : spilled) {
      List<SpilledBatch> request = requests.isEmpty() ? null : requests.getLast();
      if (request == null
          || !request.getLast().location.file().equals(batch.location.file())
          || request.getLast().getEnd() != batch.location.offset()
          || batch.getEnd() - request.getFirst().location.offset() > requestBytes) {
        requests.add(new ArrayList<>());
      }
      requests.getLast().add(batch);
    }
    return requests;
  }

  private void finishRead(Read read, byte[][] contents) {
    ByteInput input = new ByteInput(Futures.await(read.bytes), 0);
    for (SpilledBatch batch : read.batches) {
      contents[batch.index] = input.readBytes(batch.length);
      if (Checksums.compute(contents[batch.index], 0, batch.length) != batch.location.checksum()) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED, "staged rows of load " + loadId + " have a wrong checksum");
      }
    }
  }
}
