-- The partial query omits: (?s)HAVING.*
SELECT supplier_name, warehouse_code, region,
       sum(revenue) AS revenue, sum(refunds) AS refunds, sum(return_count)::BIGINT AS return_count
FROM partials GROUP BY ALL HAVING sum(return_count) > 0
ORDER BY refunds DESC, supplier_name, warehouse_code, region LIMIT 200
