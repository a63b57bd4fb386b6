package dev.trivet.session.result;

import dev.trivet.columnar.BatchBuilder;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement's command tag, and its rows if it returns any. */
public record Result(String tag, @Nullable RowCursor rows) {
  public static final String SELECT = "SELECT";
  public static final String FETCH = "FETCH";

  public static Result ofTag(String tag) {
    return new Result(tag, null);
  }

  /** Returns a result whose columns are all strings. */
  public static Result ofStrings(String tag, List<ResultColumn> columns, List<List<String>> rows) {
    BatchBuilder builder = new BatchBuilder(columns.stream().map(ResultColumn::type).toList());
    for (List<String> row : rows) {
      for (int i = 0; i < columns.size(); i++) {
        Constants.append(
            Constant.ofString(columns.get(i).type(), row.get(i)), builder.getColumn(i));
      }
      builder.endRow();
    }
    return new Result(tag, RowCursor.ofBatch(columns, builder.build()));
  }

  /** Returns the tag of CommandComplete after {@code rowCount} rows were sent. */
  public String getCompletionTag(long rowCount) {
    return rows != null && (tag.equals(SELECT) || tag.equals(FETCH)) ? tag + " " + rowCount : tag;
  }
}
