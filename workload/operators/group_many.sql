-- Almost as many groups as rows.
SELECT count(*) AS group_count, max(revenue) AS peak_revenue
FROM (SELECT scan_time, product_id, sum(net_amount) AS revenue FROM sales GROUP BY 1, 2) g
