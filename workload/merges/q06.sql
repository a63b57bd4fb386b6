-- Partial query: s/count\(DISTINCT c.customer_id\) AS customer_count/c.customer_id >> 16 AS block_index, bitstring_agg(c.customer_id & 65535, 0, 65535)::BLOB AS customer_bits/
-- Partial query: s/(?s)GROUP BY.*/GROUP BY ALL/
SELECT media, department, segment, sum(customer_count)::BIGINT AS customer_count, sum(discount) AS discount
FROM (SELECT media, department, segment, block_index,
             bit_count(bit_or(customer_bits::BIT)) AS customer_count, sum(discount) AS discount
      FROM partials GROUP BY ALL)
GROUP BY ALL ORDER BY customer_count DESC
