package dev.trivet.optimizer;

import dev.trivet.optimizer.estimate.Observation;
import java.util.List;
import java.util.Set;

/**
 * How far a plan's run has come.
 *
 * @param fragmentId the fragment that runs, or that has just been committed
 * @param observations that fragment's row counts
 * @param runningSeconds how long it has run, or 0 once it is committed
 * @param scannedFraction the part of its scans that it has read
 * @param committedIds the fragments whose outputs the workers hold
 */
public record RunState(
    int fragmentId,
    List<Observation> observations,
    double runningSeconds,
    double scannedFraction,
    Set<Integer> committedIds) {}
