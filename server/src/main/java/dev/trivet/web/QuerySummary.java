package dev.trivet.web;

import dev.trivet.session.QueryRecord;
import org.jspecify.annotations.Nullable;

/** One row of the page's query list. {@code predictedSeconds} is null without a plan. */
record QuerySummary(
    long id,
    String user,
    String state,
    double elapsedSeconds,
    @Nullable Double predictedSeconds,
    long rowCount,
    String text) {
  private static final int MAX_TEXT_LENGTH = 300;

  static QuerySummary of(QueryRecord query) {
    String text = query.getText();
    return new QuerySummary(
        query.getId(),
        query.getUserName(),
        query.getState().toString(),
        query.getElapsedSeconds(),
        query.getProgress().getPlan().map(plan -> plan.prediction().seconds()).orElse(null),
        query.getRowCount(),
        text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)));
  }
}
