package dev.trivet.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.ErrorDetail.PlanDemand;
import dev.trivet.io.message.Serialization;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetryTest {
  private static final String SECTION_MESSAGE = "no replica of t can supply bucket 1 of load 2: {}";

  @Test
  void detailAndNotTheMessageSelectsTheLatestReplicas() {
    assertThat(listRetries(SqlState.DATA_CORRUPTED, SECTION_MESSAGE, null))
        .containsExactly(Retry.ON_ALL_WORKERS);
    assertThat(
            listRetries(
                SqlState.DATA_CORRUPTED, "", new ErrorDetail.UnreadableSection(2, 1, false)))
        .containsExactly(Retry.ON_ALL_WORKERS, Retry.ON_LATEST_REPLICAS);
    assertThat(listRetries(SqlState.SYSTEM_ERROR, "", new ErrorDetail.UnavailableSection()))
        .containsExactly(Retry.ON_LATEST_REPLICAS);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "QUERY_CANCELED",
        "INTERNAL_ERROR",
        "SYSTEM_ERROR",
        "NOT_NULL_VIOLATION",
        "TRANSACTION_RESOLUTION_UNKNOWN"
      })
  void finalErrorIsNeverRetried(SqlState state) {
    assertThat(listRetries(state, SECTION_MESSAGE, null)).isEmpty();
  }

  @Test
  void everyDetailSurvivesSerialization() {
    List<ErrorDetail> details =
        List.of(
            new ErrorDetail.MissingSection(),
            new ErrorDetail.UnreadableSection(-2, 1, true),
            new ErrorDetail.UnavailableSection(),
            new ErrorDetail.ConstraintViolation("public", "t", "t_pkey", null),
            new PlanDemand(PlanDemand.Part.FAILING_OPERAND, 3));
    assertThat(details)
        .hasSameSizeAs(ErrorDetail.class.getPermittedSubclasses())
        .map(detail -> Serialization.fromBytes(Serialization.toBytes(detail), ErrorDetail.class))
        .isEqualTo(details);
  }

  private static List<Retry> listRetries(
      SqlState state, String message, @Nullable ErrorDetail detail) {
    TrivetException error = TrivetException.ofDetail(state, message, detail);
    return Arrays.stream(Retry.values()).filter(retry -> retry.appliesTo(error)).toList();
  }
}
