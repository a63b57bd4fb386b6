package dev.trivet.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The workers in rows of about the square root of their count. A block travels along its sender's
 * row to its receiver's column, and then along that column, so each worker has few neighbors.
 */
record WorkerGrid(int workerCount, int columnCount) {
  WorkerGrid(int workerCount) {
    this(workerCount, (int) Math.ceil(Math.sqrt(workerCount)));
  }

  /** Returns the largest number of edges that leave one worker. */
  int getEdgeCount() {
    return columnCount - 1 + Math.ceilDiv(workerCount, columnCount) - 1;
  }

  /**
   * Returns whether an exchange has enough streams: every edge costs a message even without rows.
   */
  boolean isWorthwhile(long streamCount) {
    return workerCount > 1 && streamCount > 2L * workerCount * getEdgeCount();
  }

  /** Returns the worker to which {@code worker} passes a block for {@code targetWorker}. */
  int getNextWorker(int worker, int targetWorker) {
    int column = worker % columnCount;
    int targetColumn = targetWorker % columnCount;
    if (column == targetColumn) {
      return targetWorker;
    }
    int neighbor = worker - column + targetColumn;
    // The last row may be short. Its workers reach the missing columns through different full rows.
    return neighbor < workerCount
        ? neighbor
        : column % (workerCount / columnCount) * columnCount + targetColumn;
  }

  RelayGraph createGraph(int worker) {
    int column = worker % columnCount;
    int lastRowStart = (workerCount - 1) / columnCount * columnCount;
    int[] rowStarts = IntStream.of(worker - column, lastRowStart).distinct().toArray();
    List<Integer> rowInputs = new ArrayList<>();
    List<RelayGraph.Edge> outputs = new ArrayList<>();
    for (int otherColumn = 0; otherColumn < columnCount; otherColumn++) {
      if (otherColumn != column) {
        outputs.add(new RelayGraph.Edge(getNextWorker(worker, otherColumn), List.of()));
        for (int rowStart : rowStarts) {
          int source = rowStart + otherColumn;
          if (source < workerCount && getNextWorker(source, worker) == worker) {
            rowInputs.add(source);
          }
        }
      }
    }
    List<Integer> inputs = new ArrayList<>(rowInputs);
    for (int neighbor = column; neighbor < workerCount; neighbor += columnCount) {
      if (neighbor != worker) {
        inputs.add(neighbor);
        outputs.add(new RelayGraph.Edge(neighbor, rowInputs));
      }
    }
    return new RelayGraph(inputs, outputs);
  }
}
