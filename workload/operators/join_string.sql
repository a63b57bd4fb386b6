-- Joins on a string that is different in almost every row.
SELECT count(*) AS pair_count, sum(a.line_count) AS line_count
FROM baskets a JOIN baskets b ON b.receipt_code = a.receipt_code AND b.store_id = a.store_id
