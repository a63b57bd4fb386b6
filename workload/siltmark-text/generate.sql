-- Siltmark's rows with every identifier as a text code of 12 to 20 characters.
-- requires siltmark

-- An odd multiplier permutes the numbers of digit_count hexadecimal digits, so codes are unique and unordered.
CREATE MACRO to_code(prefix, id, digit_count) AS
  prefix || lpad(hex(((id::HUGEINT * 2783377641436327) & ((1::BIGINT << (4 * digit_count)) - 1))::BIGINT), digit_count, '0');
CREATE MACRO to_week_code(id) AS to_code('WEEK-', id, 8);
CREATE MACRO to_category_code(id) AS to_code('CAT-', id, 8);
CREATE MACRO to_store_code(id) AS to_code('STORE-', id, 8);
CREATE MACRO to_supplier_code(id) AS to_code('SUPP-', id, 8);
CREATE MACRO to_product_code(id) AS to_code('SKU-', id, 10);
CREATE MACRO to_promotion_code(id) AS to_code('PROMO-', id, 9);
CREATE MACRO to_customer_code(id) AS to_code('CUST-', id, 11);
CREATE MACRO to_lot_code(id) AS to_code('LOT-', id, 14);
CREATE MACRO to_basket_code(id) AS to_code('BASKET-', id, 13);

CREATE SCHEMA coded;
CREATE VIEW coded.calendar AS SELECT * REPLACE (
  to_week_code(week_id) AS week_id
) FROM main.calendar;
CREATE VIEW coded.categories AS SELECT * REPLACE (
  to_category_code(category_id) AS category_id
) FROM main.categories;
CREATE VIEW coded.stores AS SELECT * REPLACE (
  to_store_code(store_id) AS store_id
) FROM main.stores;
CREATE VIEW coded.suppliers AS SELECT * REPLACE (
  to_supplier_code(supplier_id) AS supplier_id
) FROM main.suppliers;
CREATE VIEW coded.products AS SELECT * REPLACE (
  to_product_code(product_id) AS product_id,
  to_category_code(category_id) AS category_id,
  to_supplier_code(supplier_id) AS supplier_id
) FROM main.products;
CREATE VIEW coded.promotions AS SELECT * REPLACE (
  to_promotion_code(promotion_id) AS promotion_id
) FROM main.promotions;
CREATE VIEW coded.customers AS SELECT * REPLACE (
  to_customer_code(customer_id) AS customer_id,
  to_store_code(home_store_id) AS home_store_id
) FROM main.customers;
CREATE VIEW coded.lots AS SELECT * REPLACE (
  to_lot_code(lot_id) AS lot_id,
  to_product_code(product_id) AS product_id,
  to_supplier_code(supplier_id) AS supplier_id
) FROM main.lots;
CREATE VIEW coded.store_prices AS SELECT * REPLACE (
  to_store_code(store_id) AS store_id,
  to_product_code(product_id) AS product_id,
  to_week_code(week_id) AS week_id
) FROM main.store_prices;
CREATE VIEW coded.inventory AS SELECT * REPLACE (
  to_store_code(store_id) AS store_id,
  to_product_code(product_id) AS product_id,
  to_week_code(week_id) AS week_id
) FROM main.inventory;
CREATE VIEW coded.baskets AS SELECT * REPLACE (
  to_basket_code(basket_id) AS basket_id,
  to_store_code(store_id) AS store_id,
  to_customer_code(customer_id) AS customer_id
) FROM main.baskets;
CREATE VIEW coded.sales AS SELECT * REPLACE (
  to_basket_code(basket_id) AS basket_id,
  to_store_code(store_id) AS store_id,
  to_product_code(product_id) AS product_id,
  to_promotion_code(promotion_id) AS promotion_id,
  to_lot_code(lot_id) AS lot_id
) FROM main.sales;
CREATE VIEW coded.returns AS SELECT * REPLACE (
  to_basket_code(basket_id) AS basket_id
) FROM main.returns;
USE coded;
