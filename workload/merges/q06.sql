-- The partial query omits: (?s)ORDER BY.*
-- The partial query replaces: count\(DISTINCT (.*?)\) WITH bitstring_agg($1, 0, getvariable('max_customer_id'))::BLOB
SELECT media, department, segment,
       bit_count(bit_or(customer_count::BIT)) AS customer_count, sum(discount) AS discount
FROM partials GROUP BY ALL ORDER BY 4 DESC
