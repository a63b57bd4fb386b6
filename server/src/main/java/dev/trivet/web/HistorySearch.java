package dev.trivet.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.statement.DetachedQuery;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the parameters of {@code /api/history} into a query of {@code system.query_history}. */
final class HistorySearch {
  private static final int PAGE_ROW_COUNT = 100;

  private static final List<String> SORTABLE_COLUMNS =
      List.of(
          "start_time",
          "user_name",
          "state",
          "elapsed_seconds",
          "queued_seconds",
          "cpu_seconds",
          "disk_bytes",
          "sent_bytes",
          "peak_memory_bytes",
          "row_count");

  private static final String LIST_ITEMS = "left(query, 300) AS query, left(error, 300) AS error";
  private static final String DETAIL_ITEMS =
      "query, error, plan, role_name, application_name, client_address, coordinator_id";

  /** By parameter name. A value enters the query only as the parameter in place of {@code ?}. */
  private static final Map<String, String> CONDITIONS =
      Map.of(
          "id", "query_id = ?::bigint",
          "user", "user_name = ?",
          "text", "strpos(lower(query), lower(?)) > 0",
          "state", "state = ?",
          "from", "start_time >= ?::timestamptz",
          "to", "start_time < ?::timestamptz",
          "min_seconds", "elapsed_seconds >= ?::float8",
          "min_cpu_seconds", "cpu_seconds >= ?::float8");

  private HistorySearch() {}

  /** Returns one more row than a page has, if there is another page. */
  static DetachedQuery createQuery(@Nullable String rawQuery) {
    Map<String, String> values = parseParameters(Objects.requireNonNullElse(rawQuery, ""));
    String sortColumn =
        removeChoice(values, "sort", String.join("|", SORTABLE_COLUMNS), "start_time");
    String direction = removeChoice(values, "order", "asc|desc", "desc");
    long pageIndex = Long.parseLong(removeChoice(values, "page", "[0-9]{1,4}", "0"));
    List<Constant> parameters = new ArrayList<>();
    StringBuilder predicate = new StringBuilder("true");
    values.forEach(
        (name, value) -> {
          String condition = CONDITIONS.get(name);
          if (condition == null) {
            throw new TrivetException(
                SqlState.INVALID_PARAMETER_VALUE, "unknown parameter \"" + name + "\"");
          }
          parameters.add(Constant.ofString(DataType.TEXT, value));
          predicate.append(" AND ").append(condition.replace("?", "$" + parameters.size()));
        });
    return new DetachedQuery(
        """
        SELECT query_id::text, command_tag, %s, %s FROM system.query_history h WHERE %s
        ORDER BY h.%s %s NULLS LAST, h.query_id DESC LIMIT %s OFFSET %s\
        """
            .formatted(
                SORTABLE_COLUMNS.stream()
                    .map(name -> name + "::text")
                    .collect(Collectors.joining(", ")),
                values.containsKey("id") ? DETAIL_ITEMS : LIST_ITEMS,
                predicate,
                sortColumn,
                direction,
                PAGE_ROW_COUNT + 1,
                pageIndex * PAGE_ROW_COUNT),
        parameters);
  }

  /** Omits empty values, which a form sends for its unused fields. */
  private static Map<String, String> parseParameters(String rawQuery) {
    Map<String, String> values = new TreeMap<>();
    for (String parameter : rawQuery.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts.length == 2 && !parts[1].isEmpty()) {
        values.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
      }
    }
    return values;
  }

  private static String removeChoice(
      Map<String, String> values, String name, String regex, String defaultValue) {
    String value = Objects.requireNonNullElse(values.remove(name), defaultValue);
    if (!value.matches(regex)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s = \"%s\"; expected %s".formatted(name, value, regex));
    }
    return value;
  }
}
