SELECT segment, country, display_location, fiscal_year, sum(margin) AS margin, sum(price_gap) AS price_gap,
       sum(units_in_stockout_weeks)::BIGINT AS units_in_stockout_weeks,
       sum(private_label_revenue) AS private_label_revenue
FROM partials GROUP BY ALL ORDER BY margin DESC
