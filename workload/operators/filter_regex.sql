-- A regular expression on every basket.
SELECT channel, count(*) AS basket_count FROM baskets WHERE receipt_code ~ '^.*A1[0-9]+B.*$' GROUP BY channel ORDER BY channel
