-- At scale factor 125 on two workers, each builds a join table with over 2 GB of string keys.
WITH receipts AS (SELECT receipt_code || ' ' || checkout_time || ' ' || channel AS heading, line_count FROM baskets)
SELECT count(*) AS pair_count, sum(a.line_count * b.line_count) AS line_pairs
FROM receipts a JOIN receipts b USING (heading)
