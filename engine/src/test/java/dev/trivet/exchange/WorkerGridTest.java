package dev.trivet.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerGridTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 10, 16, 17, 31, 239, 241})
  void everyRouteTakesAtMostTwoEdgesThatBothEndsKnow(int workerCount) {
    WorkerGrid grid = new WorkerGrid(workerCount);
    Set<List<Integer>> sentEdges = new HashSet<>();
    Set<List<Integer>> receivedEdges = new HashSet<>();
    Set<List<Integer>> paths = new HashSet<>();
    for (int worker = 0; worker < workerCount; worker++) {
      RelayGraph graph = grid.createGraph(worker);
      assertThat(graph.outputs()).hasSizeLessThanOrEqualTo(grid.getEdgeCount());
      for (int source : graph.inputWorkers()) {
        receivedEdges.add(List.of(source, worker));
      }
      for (RelayGraph.Edge edge : graph.outputs()) {
        sentEdges.add(List.of(worker, edge.worker()));
        paths.add(List.of(worker, edge.worker(), edge.worker()));
        for (int source : edge.inputWorkers()) {
          paths.add(List.of(source, worker, edge.worker()));
        }
      }
    }
    assertThat(receivedEdges.equals(sentEdges)).isTrue();
    for (int source = 0; source < workerCount; source++) {
      for (int target = 0; target < workerCount; target++) {
        List<Integer> path = List.of(source, grid.getNextWorker(source, target), target);
        assertThat(source == target || paths.contains(path)).as("path %s", path).isTrue();
      }
    }
  }
}
