-- The partial query omits: (?s)ORDER BY.*
SELECT promotion_name, supplier_name, tender_type, sum(units)::BIGINT AS units, sum(rebate_due) AS rebate_due
FROM partials GROUP BY ALL
ORDER BY rebate_due DESC, promotion_name, supplier_name, tender_type LIMIT 500
