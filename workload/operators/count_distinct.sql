-- Two distinct counts at once, on columns that are not the distribution key.
SELECT store_id, count(DISTINCT lot_id) AS lot_count, count(DISTINCT scan_time) AS time_count
FROM sales GROUP BY store_id ORDER BY store_id
