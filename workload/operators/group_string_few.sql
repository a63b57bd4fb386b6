-- Groups by computed strings, and takes their extremes.
SELECT substr(receipt_code, 1, 3) AS prefix, count(*) AS basket_count,
       min(receipt_code) AS first_code, max(receipt_code) AS last_code
FROM baskets GROUP BY 1 ORDER BY 1
