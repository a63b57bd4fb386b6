package dev.trivet.optimizer.cost;

/**
 * The time and memory of a partial plan whose last pipeline is still open, so that further stages
 * can overlap with it. Memory is that of the busiest worker.
 *
 * @param past what must finish before the open pipeline starts
 * @param fixedWork what the open pipeline spends on reading its input and on opening exchanges
 * @param streamWork the rest of the open pipeline, which a runtime filter at the source reduces
 * @param heldBytes the memory that the open pipeline holds
 * @param peakBytes the fragment's most memory at any time so far
 */
public record Cost(Past past, Work fixedWork, Work streamWork, double heldBytes, double peakBytes) {
  /** Starting a pipeline on every worker and draining it. */
  private static final double PHASE_LATENCY_SECONDS = 0.01;

  /** A coordinator's round trips to commit one fragment and start the next. */
  private static final double FRAGMENT_LATENCY_SECONDS = 0.03;

  /**
   * Builds start together and share each resource, so a longer chain of phases does not hide this
   * part of a shorter one.
   */
  private static final double CONTENTION_FRACTION = 0.25;

  /**
   * The finished fragments, and the finished phases of the current one.
   *
   * @param phaseSeconds the time of those phases, without their latency
   * @param phaseDepth the longest chain of phases that wait for each other
   * @param phaseWork their work. Builds run at once, so their vectors add.
   */
  public record Past(
      double fragmentSeconds,
      double fragmentPeakBytes,
      double phaseSeconds,
      int phaseDepth,
      Work phaseWork) {
    private static final Past NONE = new Past(0, 0, 0, 0, Work.NONE);

    public double getSeconds() {
      return fragmentSeconds + phaseSeconds + phaseDepth * PHASE_LATENCY_SECONDS;
    }

    private Past addPhase(Work work) {
      return new Past(
          fragmentSeconds,
          fragmentPeakBytes,
          phaseSeconds + work.getElapsedSeconds(),
          phaseDepth + 1,
          phaseWork.add(work));
    }

    private Past combine(Past other) {
      Work work = phaseWork.add(other.phaseWork);
      double overlappedSeconds =
          Math.max(Math.max(phaseSeconds, other.phaseSeconds), work.getElapsedSeconds());
      return new Past(
          fragmentSeconds + other.fragmentSeconds,
          Math.max(fragmentPeakBytes, other.fragmentPeakBytes),
          overlappedSeconds
              + CONTENTION_FRACTION * (phaseSeconds + other.phaseSeconds - overlappedSeconds),
          Math.max(phaseDepth, other.phaseDepth),
          work);
    }
  }

  public static Cost ofSource(Work work) {
    return new Cost(Past.NONE, work, Work.NONE, 0, 0);
  }

  /** Returns the time of the plan if it ended here. */
  public double getSeconds() {
    return past.getSeconds() + getOpenWork().getElapsedSeconds();
  }

  public Work getOpenWork() {
    return fixedWork.add(streamWork);
  }

  public Work getFragmentWork() {
    return past.phaseWork.add(getOpenWork());
  }

  public double getQueryPeakBytes() {
    return Math.max(past.fragmentPeakBytes, peakBytes);
  }

  /** Adds a stage to the open pipeline. */
  public Cost addStage(Work work, double memoryBytes) {
    double held = heldBytes + memoryBytes;
    return new Cost(past, fixedWork, streamWork.add(work), held, Math.max(peakBytes, held));
  }

  /** Adds work that overlaps with nothing, such as joining spilled partitions. */
  public Cost addSerialWork(Work work) {
    return new Cost(past.addPhase(work), fixedWork, streamWork, heldBytes, peakBytes);
  }

  /** Adds work to the open pipeline that no runtime filter reduces. */
  public Cost addFixedWork(Work work) {
    return new Cost(past, fixedWork.add(work), streamWork, heldBytes, peakBytes);
  }

  /** Applies a runtime filter that passes {@code fraction} of the source's rows. */
  public Cost filterSource(double fraction) {
    return new Cost(past, fixedWork, streamWork.multiply(fraction), heldBytes, peakBytes);
  }

  /** Ends the open pipeline in an operator that does {@code work} and keeps {@code stateBytes}. */
  public Cost closePipeline(Work work, double stateBytes) {
    return new Cost(
        past.addPhase(getOpenWork().add(work)),
        Work.NONE,
        Work.NONE,
        stateBytes,
        Math.max(peakBytes, heldBytes + stateBytes));
  }

  /** Runs {@code other} at the same time. Its open work, if any, joins this pipeline's. */
  public Cost combine(Cost other) {
    return new Cost(
        past.combine(other.past),
        fixedWork.add(other.getOpenWork()),
        streamWork,
        heldBytes + other.heldBytes,
        peakBytes + other.peakBytes);
  }

  /** Appends the rows of {@code other}, so that a runtime filter reduces the stages of both. */
  public Cost concatenate(Cost other) {
    return new Cost(
        past.combine(other.past),
        fixedWork.add(other.fixedWork),
        streamWork.add(other.streamWork),
        heldBytes + other.heldBytes,
        peakBytes + other.peakBytes);
  }

  /** Ends the fragment, and opens a pipeline that does {@code readWork} on its output. */
  public Cost endFragment(Work readWork, double residentBytes) {
    Past finished =
        new Past(getSeconds() + FRAGMENT_LATENCY_SECONDS, getQueryPeakBytes(), 0, 0, Work.NONE);
    return new Cost(finished, readWork, Work.NONE, residentBytes, residentBytes);
  }
}
