-- A BI tool's dashboard tile (8 tables, only outer joins, three distinct counts).
SELECT "stores"."region" AS "stores.region", COALESCE("promotions"."mechanic", 'None') AS "promotions.mechanic",
       COUNT(DISTINCT "baskets"."basket_id") AS "baskets.count", COUNT(DISTINCT "customers"."customer_id") AS "customers.count",
       COUNT(DISTINCT CASE WHEN "returns"."reason" IS NOT NULL THEN "products"."product_id" END) AS "products.returned_count",
       COALESCE(SUM("sales"."net_amount"), 0) AS "sales.revenue"
FROM "sales"
LEFT JOIN "baskets" ON "sales"."basket_id" = "baskets"."basket_id"
LEFT JOIN "customers" ON "baskets"."customer_id" = "customers"."customer_id"
LEFT JOIN "stores" ON "baskets"."store_id" = "stores"."store_id"
LEFT JOIN "products" ON "sales"."product_id" = "products"."product_id"
LEFT JOIN "categories" ON "products"."category_id" = "categories"."category_id"
LEFT JOIN "promotions" ON "sales"."promotion_id" = "promotions"."promotion_id"
LEFT JOIN "returns" ON "sales"."basket_id" = "returns"."basket_id" AND "sales"."line_number" = "returns"."line_number"
WHERE ("baskets"."checkout_time" >= TIMESTAMP '2026-01-01 00:00:00') AND ("categories"."department" <> 'Health' OR "categories"."department" IS NULL)
GROUP BY 1, 2
ORDER BY 6 DESC, 1, 2
LIMIT 500
