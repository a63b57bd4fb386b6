-- The partial query omits: (?s)WITH brand_revenue AS \(|\)\s+SELECT \* FROM.*
SELECT region, fiscal_year, fiscal_quarter, brand, revenue,
       rank() OVER (PARTITION BY region, fiscal_year, fiscal_quarter ORDER BY revenue DESC) AS revenue_rank
FROM (SELECT region, fiscal_year, fiscal_quarter, brand, sum(revenue) AS revenue FROM partials GROUP BY ALL)
QUALIFY revenue_rank <= 5
ORDER BY region, fiscal_year, fiscal_quarter, revenue_rank
