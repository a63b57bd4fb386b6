package dev.trivet.plan;

import java.util.List;

/**
 * What one worker has measured of one attempt, so far or at its end.
 *
 * @param operators the values of each {@link OperatorMetric}, by ordinal: for each plan node in the
 *     order of {@link Plans#findNodes}, and last for the storing of the fragment's output
 */
public record WorkerReport(
    FragmentStatistics statistics, FragmentProgress progress, List<long[]> operators) {}
