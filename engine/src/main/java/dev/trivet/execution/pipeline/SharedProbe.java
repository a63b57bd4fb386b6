package dev.trivet.execution.pipeline;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.execution.join.ProbeGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One probe of a spilled hash table for all ranges of a task. The spilled rows leave in whichever
 * range ends last, so no range of the attempt can be committed.
 */
final class SharedProbe {
  private final ProbeGroup group;
  private final List<Lane> lanes;

  SharedProbe(ProbeGroup group, int laneCount, int rangeCount) {
    this.group = group;
    lanes = Stream.generate(() -> new Lane(rangeCount)).limit(laneCount).toList();
  }

  /** Returns the probers of one range, whose rows go to {@code sinks}. */
  List<BatchSink> openProbers(List<BatchSink> sinks) {
    Iterator<Lane> remainingLanes = lanes.iterator();
    return LaneSinks.wrapEach(sinks, sink -> remainingLanes.next().openRange(sink));
  }

  /** Receives the output of one lane's prober, for the range that is using it. */
  private final class Lane implements BatchSink {
    private final BatchSink prober = group.openProber(this);
    private final AtomicInteger openRangeCount;
    private volatile @Nullable BatchSink currentSink;

    Lane(int rangeCount) {
      openRangeCount = new AtomicInteger(rangeCount);
    }

    BatchSink openRange(BatchSink sink) {
      return new ForwardingSink(sink) {
        @Override
        public void accept(Batch batch) {
          synchronized (Lane.this) {
            currentSink = downstream;
            prober.accept(batch);
          }
        }

        @Override
        public void finish() {
          if (openRangeCount.decrementAndGet() == 0) {
            currentSink = downstream;
            prober.finish();
          }
          downstream.finish();
        }
      };
    }

    @Override
    public void accept(Batch batch) {
      BatchSink sink = requireNonNull(currentSink);
      if (sink.needsInput()) {
        sink.accept(batch);
      }
    }

    @Override
    public void finish() {}
  }
}
