package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.optimizer.ClusterResources.Worker;
import dev.trivet.optimizer.cost.NodeWeights;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeWeightsTest {
  @Test
  void noWorkerIsRemovedIfEachHasASlowResource() {
    ClusterResources resources =
        new ClusterResources(
            List.of(
                new Worker("slow-link", 1, 1e8, 1e6, 1, 1 << 20),
                new Worker("slow-cpu", 1, 1e8, 1e8, 0.1, 1 << 20)),
            1);
    assertThat(NodeWeights.removeSlowWorkers(resources)).isEqualTo(resources);
  }
}
