-- Groups by a string that is different in almost every row.
SELECT count(*) AS group_count, max(line_count) AS peak_line_count
FROM (SELECT receipt_code, sum(line_count) AS line_count FROM baskets GROUP BY 1) g
