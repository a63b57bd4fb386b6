package dev.trivet.optimizer.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JoinCorrectionsTest {
  private static final class CountingRows extends AbstractList<List<Expression>> {
    int readCount;

    @Override
    public List<Expression> get(int index) {
      readCount++;
      return List.of(Expression.Constant.TRUE);
    }

    @Override
    public int size() {
      return 1;
    }
  }

  /** Each join graph of a plan matches each correction against each of its inputs. */
  @Test
  void matchesACorrectionWithoutTraversingTheInputPlan() {
    CountingRows rows = new CountingRows();
    Column column = new Column(0, "flag", DataType.BOOLEAN);
    PlanNode input = new PlanNode.Values(List.of(column), rows);
    JoinGraph graph =
        new JoinGraph(
            List.of(new JoinGraph.Input(input, null)),
            List.of(),
            List.of(),
            List.of(column),
            Map.of(column, 0));
    Set<PlanNode> inputs = graph.identifyInputs(1);
    rows.readCount = 0;

    JoinCorrections corrections =
        new JoinCorrections(
            graph,
            List.of(),
            List.of(),
            List.of(new RowCountCorrection(inputs, inputs, 100, false)));

    assertThat(corrections.isMeasured(1)).isTrue();
    assertThat(rows.readCount).isZero();
  }
}
