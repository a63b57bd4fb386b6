package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Cost;
import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Union;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Plans UNION ALL: with each input's rows where they are, or partitioned like one of the inputs.
 */
final class UnionPlanner {
  private final SearchContext context;
  private final Union union;
  private final List<Frontier> inputs;

  /** Hash partitioning by the outputs at {@code keyIndexes}. */
  private record Partitioning(List<Integer> keyIndexes, Tasks tasks) {}

  UnionPlanner(SearchContext context, Union union, List<Frontier> inputs) {
    this.context = context;
    this.union = union;
    this.inputs = inputs;
  }

  Frontier plan() {
    Frontier results = new Frontier(context);
    List<Candidate> fastest = inputs.stream().map(Frontier::getFastest).toList();
    // The widest input's tasks include task 0, so the union is on one task only if every input is.
    Tasks tasks =
        Collections.max(
            fastest.stream().map(Candidate::getTasks).toList(),
            Comparator.comparingInt(Tasks::taskCount));
    results.add(concatenate(fastest, Distribution.ofTasks(tasks)));
    findPartitionings().forEach(partitioning -> results.add(planPartitioned(partitioning)));
    return results.trim();
  }

  private Set<Partitioning> findPartitionings() {
    Set<Partitioning> partitionings = new LinkedHashSet<>();
    for (int index = 0; index < inputs.size(); index++) {
      List<Column> outputs = union.children().get(index).outputs();
      for (Candidate candidate : inputs.get(index).getCandidates()) {
        List<Integer> keyIndexes =
            candidate.distribution().keys().stream()
                .map(
                    ids ->
                        IntStream.range(0, outputs.size())
                            .filter(output -> ids.get(outputs.get(output).id()))
                            .findFirst()
                            .orElse(-1))
                .toList();
        if (!keyIndexes.isEmpty()
            && !keyIndexes.contains(-1)
            && !candidate.distribution().isSingle()) {
          partitionings.add(new Partitioning(keyIndexes, candidate.getTasks()));
        }
      }
    }
    return partitionings;
  }

  private Candidate planPartitioned(Partitioning partitioning) {
    List<Candidate> parts =
        IntStream.range(0, inputs.size())
            .mapToObj(index -> partitionInput(index, partitioning))
            .toList();
    return concatenate(
        parts,
        new Distribution(
            partitioning.tasks(),
            Distribution.createKeys(getKeys(union, partitioning)),
            parts.stream().anyMatch(part -> part.distribution().nullsScattered()),
            parts.stream().allMatch(part -> part.distribution().bucketLocal())));
  }

  private Candidate partitionInput(int index, Partitioning partitioning) {
    List<Column> keys = getKeys(union.children().get(index), partitioning);
    for (Candidate candidate : inputs.get(index).getCandidates()) {
      List<BitSet> keyIds = candidate.distribution().keys();
      if (candidate.getTasks().hasSameOwners(partitioning.tasks())
          && keyIds.size() == keys.size()
          && IntStream.range(0, keys.size())
              .allMatch(key -> keyIds.get(key).get(keys.get(key).id()))) {
        return candidate;
      }
    }
    return inputs.get(index).getFastest().repartition(keys, partitioning.tasks(), context.model());
  }

  private static List<Column> getKeys(PlanNode node, Partitioning partitioning) {
    return partitioning.keyIndexes().stream().map(node.outputs()::get).toList();
  }

  private Candidate concatenate(List<Candidate> parts, Distribution distribution) {
    BitSet sourceIds = Distribution.getIds(union.outputs());
    for (int index = 0; index < parts.size(); index++) {
      sourceIds.and(
          Distribution.findCopies(
              parts.get(index).sourceIds(),
              union.outputs(),
              List.of(List.copyOf(union.children().get(index).outputs()))));
    }
    return new Candidate(
        new Step.Concatenate(parts, union.outputs()),
        context.estimator().estimateSize(union),
        distribution,
        parts.stream().map(Candidate::cost).reduce(Cost::concatenate).orElseThrow(),
        sourceIds);
  }
}
