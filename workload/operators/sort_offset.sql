-- Sorts strings, and skips too many rows for a top-N.
SELECT receipt_code, basket_id FROM baskets ORDER BY receipt_code, basket_id OFFSET 100000 LIMIT 10
