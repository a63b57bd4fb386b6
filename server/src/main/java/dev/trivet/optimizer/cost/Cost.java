package dev.trivet.optimizer.cost;

/**
 * The time and memory of a partial plan whose last pipeline is still open, so that further stages
 * can overlap with it. Memory is that of the busiest worker.
 *
 * @param earlierSeconds the time of the finished fragments
 * @param readySeconds when the open pipeline can start, from its fragment's start
 * @param readyWork the fragment's work until then. Builds run at once, so their vectors add.
 * @param fixedWork what the open pipeline spends on reading its input and on opening exchanges
 * @param streamWork the rest of the open pipeline, which a runtime filter at the source reduces
 * @param heldBytes the memory that the open pipeline holds
 * @param peakBytes the fragment's most memory at any time so far
 */
public record Cost(
    double earlierSeconds,
    double earlierPeakBytes,
    double readySeconds,
    Work readyWork,
    Work fixedWork,
    Work streamWork,
    double heldBytes,
    double peakBytes) {
  /** Starting a pipeline on every worker and draining it. */
  private static final double PHASE_LATENCY_SECONDS = 0.005;

  /** A coordinator's round trips to commit one fragment and start the next. */
  private static final double FRAGMENT_LATENCY_SECONDS = 0.03;

  public static Cost ofSource(Work work) {
    return new Cost(0, 0, 0, Work.NONE, work, Work.NONE, 0, 0);
  }

  /** Returns the time of the plan if it ended here. */
  public double getSeconds() {
    return earlierSeconds + readySeconds + getOpenWork().getElapsedSeconds();
  }

  public Work getOpenWork() {
    return fixedWork.add(streamWork);
  }

  public Work getFragmentWork() {
    return readyWork.add(getOpenWork());
  }

  public double getQueryPeakBytes() {
    return Math.max(earlierPeakBytes, peakBytes);
  }

  /** Adds a stage to the open pipeline. */
  public Cost addStage(Work work, double memoryBytes) {
    double held = heldBytes + memoryBytes;
    return new Cost(
        earlierSeconds,
        earlierPeakBytes,
        readySeconds,
        readyWork,
        fixedWork,
        streamWork.add(work),
        held,
        Math.max(peakBytes, held));
  }

  /** Adds work that overlaps with nothing, such as joining spilled partitions. */
  public Cost addSerialWork(Work work) {
    return new Cost(
        earlierSeconds,
        earlierPeakBytes,
        readySeconds + work.getElapsedSeconds(),
        readyWork.add(work),
        fixedWork,
        streamWork,
        heldBytes,
        peakBytes);
  }

  /** Adds work to the open pipeline that no runtime filter reduces. */
  public Cost addFixedWork(Work work) {
    return new Cost(
        earlierSeconds,
        earlierPeakBytes,
        readySeconds,
        readyWork,
        fixedWork.add(work),
        streamWork,
        heldBytes,
        peakBytes);
  }

  /** Applies a runtime filter that passes {@code fraction} of the source's rows. */
  public Cost filterSource(double fraction) {
    return new Cost(
        earlierSeconds,
        earlierPeakBytes,
        readySeconds,
        readyWork,
        fixedWork,
        streamWork.multiply(fraction),
        heldBytes,
        peakBytes);
  }

  /** Ends the open pipeline in an operator that does {@code work} and keeps {@code stateBytes}. */
  public Cost closePipeline(Work work, double stateBytes) {
    Work phase = getOpenWork().add(work);
    return new Cost(
        earlierSeconds,
        earlierPeakBytes,
        readySeconds + phase.getElapsedSeconds() + PHASE_LATENCY_SECONDS,
        readyWork.add(phase),
        Work.NONE,
        Work.NONE,
        stateBytes,
        Math.max(peakBytes, heldBytes + stateBytes));
  }

  /** Runs {@code other} at the same time. Its open work, if any, joins this pipeline's source. */
  public Cost combine(Cost other) {
    Work work = readyWork.add(other.readyWork);
    return new Cost(
        earlierSeconds + other.earlierSeconds,
        Math.max(earlierPeakBytes, other.earlierPeakBytes),
        Math.max(Math.max(readySeconds, other.readySeconds), work.getElapsedSeconds()),
        work,
        fixedWork.add(other.getOpenWork()),
        streamWork,
        heldBytes + other.heldBytes,
        peakBytes + other.peakBytes);
  }

  /** Ends the fragment, and opens a pipeline that does {@code readWork} on its output. */
  public Cost endFragment(Work readWork, double residentBytes) {
    return new Cost(
        getSeconds() + FRAGMENT_LATENCY_SECONDS,
        getQueryPeakBytes(),
        0,
        Work.NONE,
        readWork,
        Work.NONE,
        residentBytes,
        residentBytes);
  }
}
