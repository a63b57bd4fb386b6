-- A pattern, string functions and a date field on every basket.
SELECT extract(month FROM basket_date) AS month_number, count(*) AS basket_count,
       sum(length(lower(receipt_code) || channel)) AS character_count
FROM baskets WHERE receipt_code NOT LIKE '%A1%B%' GROUP BY 1 ORDER BY 1
