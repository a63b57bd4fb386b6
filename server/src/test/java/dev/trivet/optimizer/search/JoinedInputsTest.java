package dev.trivet.optimizer.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.search.FinishedFragments.JoinedInputs;
import dev.trivet.plan.Column;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.planner.Conditions;
import dev.trivet.sql.planner.Plans;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A revised plan reads a committed output only for the same join. */
class JoinedInputsTest {
  private static final Column SALE_ID = new Column(1, "sale_id", DataType.BIGINT);
  private static final Column RETURN_ID = new Column(2, "return_id", DataType.BIGINT);
  private static final Column CLAIM_ID = new Column(3, "claim_id", DataType.BIGINT);

  @Test
  void distinguishesJoinTypesConditionsAndKeyClasses() {
    assertThat(listJoins()).doesNotHaveDuplicates();
  }

  @Test
  void matchesTheSameJoinInAnotherGraph() {
    assertThat(listJoins()).containsExactlyElementsOf(listJoins());
  }

  @Test
  void countsEqualInputsWithoutColumns() {
    JoinGraph.Input input = new JoinGraph.Input(Plans.SINGLE_ROW, null);
    JoinGraph graph =
        new JoinGraph(List.of(input, input, input), List.of(), List.of(), List.of(), Map.of());

    assertThat(JoinedInputs.of(graph, 0b011, List.of()))
        .isNotEqualTo(JoinedInputs.of(graph, 0b111, List.of()));
  }

  private static List<JoinedInputs> listJoins() {
    return List.of(
        identifyJoin(null),
        identifyJoin(null, new JoinGraph.KeyClass(List.of(SALE_ID, RETURN_ID), 0b011)),
        identifyJoin(null, new JoinGraph.KeyClass(List.of(SALE_ID, RETURN_ID, CLAIM_ID), 0b111)),
        identifyJoin(createJoin(JoinType.LEFT, "=")),
        identifyJoin(createJoin(JoinType.LEFT, "<")),
        identifyJoin(createJoin(JoinType.ANTI, "=")));
  }

  private static JoinGraph.DependentJoin createJoin(JoinType type, String operator) {
    JoinGraph.Condition condition =
        new JoinGraph.Condition(Conditions.compare(operator, SALE_ID, RETURN_ID), 0b011, null);
    return new JoinGraph.DependentJoin(type, List.of(condition), 0b001, null);
  }

  /** Identifies the join of the first two of three inputs. */
  private static JoinedInputs identifyJoin(
      JoinGraph.@Nullable DependentJoin join, JoinGraph.KeyClass... keyClasses) {
    JoinGraph graph =
        new JoinGraph(
            List.of(
                createInput(SALE_ID, null),
                createInput(RETURN_ID, join),
                createInput(CLAIM_ID, null)),
            List.of(keyClasses),
            List.of(),
            List.of(SALE_ID),
            Map.of(SALE_ID, 0, RETURN_ID, 1, CLAIM_ID, 2));
    return JoinedInputs.of(graph, 0b011, List.of(SALE_ID));
  }

  private static JoinGraph.Input createInput(
      Column column, JoinGraph.@Nullable DependentJoin join) {
    return new JoinGraph.Input(new PlanNode.Values(List.of(column), List.of()), join);
  }
}
