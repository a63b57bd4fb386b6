-- The tiles of Siltmark's five dashboards, for "trivet benchmark load --tile-rate". A user picks a
-- {week} and, by dashboard, a {store}, a {region} or a {department}. {monday} and {sunday} bound
-- the week. A load commits its baskets before its sales, so a tile that reads both must join them.

-- store_kpis
SELECT sum(net_amount) AS revenue, sum(quantity) AS units, sum(discount_amount) AS discounts,
       count(DISTINCT basket_id) AS baskets
FROM sales
WHERE store_id = {store} AND sale_date BETWEEN {monday} AND {sunday};

-- store_daily
SELECT sale_date, sum(net_amount) AS revenue, count(*) AS lines
FROM sales
WHERE store_id = {store} AND sale_date BETWEEN {sunday} - 27 AND {sunday}
GROUP BY sale_date
ORDER BY sale_date;

-- store_departments
SELECT cat.department,
       sum(CASE WHEN cal.week_id = {week} THEN s.net_amount ELSE 0 END) AS this_week,
       sum(CASE WHEN cal.week_id = {week} - 1 THEN s.net_amount ELSE 0 END) AS last_week
FROM sales s
JOIN calendar cal ON cal.calendar_date = s.sale_date
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE s.store_id = {store} AND cal.week_id IN ({week}, {week} - 1)
GROUP BY cat.department
ORDER BY this_week DESC, department;

-- store_top_products
SELECT p.product_name, p.brand, sum(s.quantity) AS units, sum(s.net_amount) AS revenue
FROM sales s
JOIN products p ON p.product_id = s.product_id
WHERE s.store_id = {store} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY p.product_name, p.brand
ORDER BY revenue DESC, product_name
LIMIT 20;

-- store_hours
SELECT cal.day_name, extract(hour FROM b.checkout_time) AS hour_of_day, count(*) AS baskets,
       avg(b.line_count) AS lines_per_basket
FROM baskets b
JOIN calendar cal ON cal.calendar_date = b.basket_date
WHERE b.store_id = {store} AND cal.week_id = {week}
GROUP BY 1, 2
ORDER BY 1, 2;

-- store_stockouts
SELECT p.product_name, i.stockout_hours, i.on_hand_units, sp.shelf_price
FROM inventory i
JOIN products p ON p.product_id = i.product_id
JOIN store_prices sp
  ON sp.store_id = i.store_id AND sp.product_id = i.product_id AND sp.week_id = i.week_id
WHERE i.store_id = {store} AND i.week_id = {week} AND i.stockout_hours > 0
ORDER BY i.stockout_hours DESC, p.product_name
LIMIT 25;

-- store_returns
SELECT r.reason, count(*) AS returned_lines, sum(r.refund_amount) AS refunds
FROM returns r
JOIN baskets b ON b.basket_id = r.basket_id
WHERE b.store_id = {store} AND r.return_date BETWEEN {monday} AND {sunday}
GROUP BY r.reason
ORDER BY refunds DESC, reason;

-- store_largest_baskets
SELECT b.receipt_code, b.checkout_time, b.tender_type, sum(s.net_amount) AS total
FROM baskets b
JOIN sales s ON s.basket_id = b.basket_id
WHERE b.store_id = {store} AND b.basket_date = {sunday}
GROUP BY b.receipt_code, b.checkout_time, b.tender_type
ORDER BY total DESC, receipt_code
LIMIT 10;

-- region_league
SELECT st.store_name, st.store_format, sum(s.net_amount) AS revenue,
       rank() OVER (PARTITION BY st.store_format ORDER BY sum(s.net_amount) DESC) AS format_rank
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE st.region = {region} AND cal.week_id = {week}
GROUP BY st.store_name, st.store_format
ORDER BY revenue DESC, store_name;

-- region_trend
SELECT cal.week_id, st.store_format, sum(s.net_amount) AS revenue
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE st.region = {region} AND cal.week_id BETWEEN {week} - 12 AND {week}
GROUP BY cal.week_id, st.store_format
ORDER BY 1, 2;

-- region_year_on_year
SELECT st.store_name,
       sum(s.net_amount) FILTER (WHERE cal.week_id = {week}) AS this_year,
       sum(s.net_amount) FILTER (WHERE cal.week_id = {week} - 52) AS last_year
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE st.region = {region} AND cal.week_id IN ({week}, {week} - 52)
GROUP BY st.store_name
ORDER BY store_name;

-- region_channels
SELECT b.channel, count(DISTINCT b.basket_id) AS baskets, sum(s.net_amount) AS revenue
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN stores st ON st.store_id = s.store_id
WHERE st.region = {region} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY b.channel
ORDER BY channel;

-- region_waste
SELECT cat.department, sum(i.wasted_units) AS wasted_units,
       sum(i.wasted_units * p.list_price) AS wasted_value
FROM inventory i
JOIN stores st ON st.store_id = i.store_id
JOIN products p ON p.product_id = i.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE st.region = {region} AND i.week_id = {week} AND cat.is_perishable
GROUP BY cat.department
ORDER BY wasted_value DESC, department;

-- region_manual_scans
SELECT st.store_name, count(*) AS lines,
       avg(CASE WHEN s.scan_method = 'Keyed' THEN 100 ELSE 0 END) AS keyed_percent
FROM sales s
JOIN stores st ON st.store_id = s.store_id
WHERE st.region = {region} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY st.store_name
HAVING count(*) >= 100
ORDER BY store_name;

-- category_revenue
SELECT cat.category_name, sum(s.net_amount) AS revenue, sum(s.quantity) AS units,
       avg(s.unit_price) AS mean_price
FROM sales s
LEFT JOIN products p ON p.product_id = s.product_id
LEFT JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.department = {department} AND s.sale_date >= {monday} AND s.sale_date < {monday} + 7
GROUP BY cat.category_name
ORDER BY revenue DESC, category_name;

-- category_brand_share
SELECT p.brand, sum(s.net_amount) AS revenue,
       CAST(sum(s.net_amount) AS DOUBLE PRECISION)
         / CAST(sum(sum(s.net_amount)) OVER () AS DOUBLE PRECISION) AS share
FROM sales s
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cat.department = {department} AND cal.week_id BETWEEN {week} - 3 AND {week}
GROUP BY p.brand
ORDER BY revenue DESC, brand
LIMIT 15;

-- category_private_label
SELECT cal.week_id, p.is_private_label, sum(s.net_amount) AS revenue
FROM sales s
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cat.department = {department} AND cal.week_id BETWEEN {week} - 7 AND {week}
GROUP BY cal.week_id, p.is_private_label
ORDER BY 1, 2;

-- category_supplier_margin
SELECT su.supplier_name, sum(s.net_amount) AS revenue,
       sum(s.net_amount - s.quantity * l.unit_cost) AS margin
FROM sales s
JOIN lots l ON l.lot_id = s.lot_id
JOIN suppliers su ON su.supplier_id = l.supplier_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.department = {department} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY su.supplier_name
ORDER BY margin DESC, supplier_name
LIMIT 20;

-- category_price_gap
SELECT cat.category_name, avg(sp.shelf_price - sp.competitor_price) AS mean_gap,
       max(sp.shelf_price - sp.competitor_price) AS largest_gap
FROM store_prices sp
JOIN products p ON p.product_id = sp.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.department = {department} AND sp.week_id = {week} AND sp.competitor_price IS NOT NULL
GROUP BY cat.category_name
ORDER BY category_name;

-- category_movers
WITH weekly AS (
  SELECT s.product_id, cal.week_id, sum(s.quantity) AS units
  FROM sales s
  JOIN calendar cal ON cal.calendar_date = s.sale_date
  WHERE cal.week_id IN ({week}, {week} - 1)
  GROUP BY s.product_id, cal.week_id
)
SELECT p.product_name, latest.units, latest.units - coalesce(previous.units, 0) AS gain
FROM weekly latest
LEFT JOIN weekly previous
  ON previous.product_id = latest.product_id AND previous.week_id = latest.week_id - 1
JOIN products p ON p.product_id = latest.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE latest.week_id = {week} AND cat.department = {department}
ORDER BY gain DESC, product_name
LIMIT 10;

-- marketing_mechanics
SELECT coalesce(pr.mechanic, 'None') AS mechanic, sum(s.net_amount) AS revenue,
       sum(s.discount_amount) AS discounts
FROM sales s
JOIN stores st ON st.store_id = s.store_id
LEFT JOIN promotions pr ON pr.promotion_id = s.promotion_id
WHERE st.region = {region} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY 1
ORDER BY 2 DESC, 1;

-- marketing_top_promotions
SELECT pr.promotion_name, pr.media, sum(s.quantity) AS units, sum(s.discount_amount) AS discounts
FROM sales s
JOIN promotions pr ON pr.promotion_id = s.promotion_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
WHERE cat.department = {department} AND s.sale_date BETWEEN {monday} AND {sunday}
GROUP BY pr.promotion_name, pr.media
ORDER BY discounts DESC, promotion_name
LIMIT 10;

-- marketing_segments
SELECT c.segment, c.age_band, sum(s.net_amount) AS revenue
FROM sales s
JOIN baskets b ON b.basket_id = s.basket_id
JOIN customers c ON c.customer_id = b.customer_id
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE st.region = {region} AND cal.week_id = {week}
GROUP BY c.segment, c.age_band
ORDER BY 1, 2;

-- marketing_active_customers
SELECT cal.week_id, count(DISTINCT b.customer_id) AS customers,
       count(b.customer_id) AS loyalty_baskets, count(*) AS baskets
FROM baskets b
JOIN calendar cal ON cal.calendar_date = b.basket_date
WHERE b.store_id = {store} AND cal.week_id BETWEEN {week} - 7 AND {week}
GROUP BY cal.week_id
ORDER BY 1;

-- marketing_tenders
SELECT b.basket_date, b.tender_type, count(*) AS baskets
FROM baskets b
WHERE b.basket_date BETWEEN {monday} AND {sunday}
  AND b.store_id IN (SELECT store_id FROM stores WHERE region = {region})
GROUP BY b.basket_date, b.tender_type
ORDER BY 1, 2;

-- chain_kpis
SELECT sum(net_amount) AS revenue, sum(tax_amount) AS tax, sum(discount_amount) AS discounts,
       max(scan_time) AS last_sale
FROM sales
WHERE sale_date BETWEEN {monday} AND {sunday};

-- chain_hourly
SELECT date_trunc('hour', scan_time) AS scan_hour, sum(net_amount) AS revenue,
       sum(sum(net_amount)) OVER (ORDER BY date_trunc('hour', scan_time)) AS running_revenue
FROM sales
WHERE sale_date = {sunday}
GROUP BY date_trunc('hour', scan_time)
ORDER BY scan_hour;

-- chain_pivot
SELECT st.region, cat.department, sum(s.net_amount) AS revenue
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN products p ON p.product_id = s.product_id
JOIN categories cat ON cat.category_id = p.category_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cal.week_id = {week}
GROUP BY ROLLUP (st.region, cat.department)
ORDER BY 1, 2;

-- chain_quarter_to_date
SELECT st.region, sum(s.net_amount) AS revenue, sum(s.quantity) AS units
FROM sales s
JOIN stores st ON st.store_id = s.store_id
JOIN calendar cal ON cal.calendar_date = s.sale_date
WHERE cal.week_id BETWEEN {week} - {week} % 13 AND {week}
GROUP BY st.region
ORDER BY revenue DESC, region;

-- chain_refunds
SELECT cal.week_id, sum(r.refund_amount) AS refunds, count(*) AS returned_lines
FROM returns r
JOIN calendar cal ON cal.calendar_date = r.return_date
WHERE cal.week_id BETWEEN {week} - 12 AND {week}
GROUP BY cal.week_id
ORDER BY 1;
