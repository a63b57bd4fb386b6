-- A BI tool's measures at two levels of detail (8 tables, nested outer joins, null-safe join keys, deduplication by GROUP BY).
SELECT "t0"."industry" AS "industry", "t0"."address_type" AS "address_type", "t0"."payment_method" AS "payment_method",
       "t0"."sum_amount" AS "sum_amount", "t2"."sum_quoted_amount" AS "sum_quoted_amount", "t2"."booking_count" AS "booking_count"
FROM (
  SELECT "accounts"."industry", "addresses"."address_type", "invoices"."payment_method", SUM("charges"."amount") AS "sum_amount"
  FROM "charges"
  LEFT JOIN "invoices" ON ("charges"."invoice_number" = "invoices"."invoice_number")
  LEFT JOIN "accounts" ON ("invoices"."account_code" = "accounts"."account_code")
  LEFT JOIN "shipments" ON ("charges"."tracking_number" = "shipments"."tracking_number")
  LEFT JOIN "commodities" ON ("shipments"."tariff_code" = "commodities"."tariff_code")
  LEFT JOIN ("addresses" INNER JOIN "countries" ON ("addresses"."country_code" = "countries"."country_code"))
    ON ("shipments"."address_code" = "addresses"."address_code")
  WHERE (CASE WHEN ("commodities"."commodity_group" IN ('Paper', 'Furniture')) THEN FALSE ELSE TRUE END)
    AND (CAST(EXTRACT(YEAR FROM "charges"."charge_date") AS INTEGER) IN (2025, 2026))
  GROUP BY 1, 2, 3
) "t0"
INNER JOIN (
  SELECT "t1"."industry", "t1"."address_type", "t1"."payment_method", SUM("t1"."quoted_amount") AS "sum_quoted_amount",
         COUNT("t1"."booking_number") AS "booking_count"
  FROM (
    SELECT "accounts"."industry", "addresses"."address_type", "invoices"."payment_method", "bookings"."office_code",
           "bookings"."booking_number", MIN("bookings"."quoted_amount") AS "quoted_amount"
    FROM "charges"
    LEFT JOIN "invoices" ON ("charges"."invoice_number" = "invoices"."invoice_number")
    LEFT JOIN "accounts" ON ("invoices"."account_code" = "accounts"."account_code")
    LEFT JOIN "shipments" ON ("charges"."tracking_number" = "shipments"."tracking_number")
    LEFT JOIN "bookings"
      ON (("shipments"."office_code" = "bookings"."office_code") AND ("shipments"."booking_number" = "bookings"."booking_number"))
    LEFT JOIN "commodities" ON ("shipments"."tariff_code" = "commodities"."tariff_code")
    LEFT JOIN ("addresses" INNER JOIN "countries" ON ("addresses"."country_code" = "countries"."country_code"))
      ON ("shipments"."address_code" = "addresses"."address_code")
    WHERE (CASE WHEN ("commodities"."commodity_group" IN ('Paper', 'Furniture')) THEN FALSE ELSE TRUE END)
      AND (CAST(EXTRACT(YEAR FROM "charges"."charge_date") AS INTEGER) IN (2025, 2026))
    GROUP BY 1, 2, 3, 4, 5
  ) "t1"
  GROUP BY 1, 2, 3
) "t2" ON (("t0"."industry" IS NOT DISTINCT FROM "t2"."industry")
  AND ("t0"."address_type" IS NOT DISTINCT FROM "t2"."address_type")
  AND (("t0"."payment_method" = "t2"."payment_method") OR ("t0"."payment_method" IS NULL AND "t2"."payment_method" IS NULL)))
