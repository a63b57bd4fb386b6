package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.parser.SqlParser;
import dev.trivet.sql.planner.Plans;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.HiddenColumn;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Binds the query that translates a deletion load to the addresses that compaction has given its
 * rows.
 *
 * <p>Rows with the same {@link HiddenColumn#ORIGIN_ID}, label and values are interchangeable, lie
 * in one load, and can only become fewer. If their count is unchanged, none was deleted or updated,
 * and they are paired by rank. Otherwise the result omits them.
 *
 * @param oldRows the replaced loads; its statistics cover the hidden columns
 * @param newRows the loads that may have those rows now, with the same layout
 */
record AddressTranslationBinder(
    BindContext context, Table deletions, Table oldRows, Table newRows) {
  private static final long MAX_MEAN_FILTER_KEY_BYTES = 256;

  /** {@code filter_key} is redundant, but gives the scan a runtime filter. */
  private static final String RANKS_QUERY =
      """
      SELECT *,
        row_number() OVER (
          PARTITION BY origin_id, row_digest ORDER BY section_key, word_index, row_bits)
          AS duplicate_rank,
        count(*) OVER (PARTITION BY origin_id, row_digest) AS duplicate_count
      FROM (%s) r
      WHERE EXISTS (
        SELECT 1 FROM marked m WHERE m.origin_id = r.origin_id AND m.row_digest = r.row_digest
          AND m.filter_key IS NOT DISTINCT FROM r.filter_key)""";

  /**
   * Returns the rows of the translated deletion load. Each scan of all columns buffers whole row
   * groups. If the CTEs are materialized, those scans run one after another.
   */
  Relation bindWords() {
    String sql =
        """
        WITH marked AS (
          SELECT r.* FROM (%s) r JOIN deletions d USING (section_key, load_id, word_index)
          WHERE r.row_bits & d.row_bits <> 0),
        ranks AS (SELECT *, false AS is_new FROM (%s) r UNION ALL SELECT *, true FROM (%s) r)
        SELECT n.section_key, n.load_id, n.word_index, sum(n.row_bits)::bigint, count(*)
        FROM ranks o
        JOIN marked m USING (section_key, load_id, word_index, row_bits)
        JOIN ranks n ON n.origin_id = o.origin_id AND n.row_digest = o.row_digest
          AND n.duplicate_rank = o.duplicate_rank AND n.duplicate_count = o.duplicate_count
        WHERE n.is_new AND NOT o.is_new
        GROUP BY 1, 2, 3
        UNION ALL
        SELECT * FROM deletions WHERE load_id NOT IN (%s)"""
            .formatted(
                formatRowsQuery("marked_loads"),
                RANKS_QUERY.formatted(formatRowsQuery("old_rows")),
                RANKS_QUERY.formatted(formatRowsQuery("new_rows")),
                oldRows.loads().stream()
                    .map(load -> Long.toString(load.loadId()))
                    .collect(Collectors.joining(", ")));
    // Each scan of rows has one use, so that it is not materialized.
    Map<String, Relation> scans =
        Map.of(
            "deletions", bindDeletions(),
            "marked_loads", bindRows(oldRows),
            "old_rows", bindRows(oldRows),
            "new_rows", bindRows(newRows));
    return new QueryBinder(context)
        .bindQuery(SqlParser.parseQuery(sql), Scope.EMPTY.withCommonTables(scans));
  }

  /** Reduces each row to a few short columns, which the joins and windows can buffer. */
  private String formatRowsQuery(String relationName) {
    TableLayout layout = oldRows.layout();
    return """
        SELECT origin_id, %s AS filter_key, row_digest, section_key, load_id, word_index, row_bits
        FROM %s"""
        .formatted(
            layout.keyIndexes().stream()
                .filter(this::hasShortValues)
                .map(AddressTranslationBinder::getColumnName)
                .findFirst()
                .orElse("label_id"),
            relationName);
  }

  private boolean hasShortValues(int columnIndex) {
    TableStatistics statistics = oldRows.statistics();
    return statistics.columns().get(columnIndex).valueBytes()
        <= MAX_MEAN_FILTER_KEY_BYTES * statistics.rowCount();
  }

  /**
   * Names the table's columns by index, because a user's column may have a hidden one's name. Adds
   * {@code row_digest}, whose function SQL text cannot name.
   */
  private Relation bindRows(Table table) {
    int columnCount = table.layout().columns().size();
    PlanNode scan =
        new RelationBinder(context)
            .bindScan(table, HiddenColumn.extendLayout(table.layout(), HiddenColumn.COUNT))
            .plan();
    List<Expression> values = new ArrayList<>(scan.outputs().subList(0, columnCount));
    values.addFirst(scan.outputs().get(columnCount + HiddenColumn.LABEL_ID.ordinal()));
    PlanNode digests =
        Plans.extend(
            scan,
            List.of(context.getPlans().allocate("row_digest", DataType.TEXT)),
            List.of(context.getTyping().resolveCall("digest_row", values)));
    Relation rows = Relation.of(context.getPlans().share(digests));
    List<String> names = new ArrayList<>(rows.names());
    for (int index = 0; index < columnCount; index++) {
      names.set(index, getColumnName(index));
    }
    return rows.withNames(names);
  }

  private Relation bindDeletions() {
    return Relation.of(
        context
            .getPlans()
            .share(new RelationBinder(context).bindScan(deletions, deletions.layout()).plan()));
  }

  private static String getColumnName(int index) {
    return "column_" + index;
  }
}
