-- One view per table of schema.sql.
-- include ../macros.sql

CREATE MACRO account_count() AS scaled(20000, 200);
CREATE MACRO address_count() AS scaled(1500000, 1000);
CREATE MACRO booking_count() AS scaled(1500000, 1000);
CREATE MACRO shipment_count() AS scaled(1700000, 1100);
CREATE MACRO manifest_count() AS scaled(1500000, 1000);
CREATE MACRO leg_count() AS scaled(1850000, 1200);
CREATE MACRO charge_count() AS scaled(1850000, 1200);

CREATE MACRO pad_number(id, digit_count) AS lpad(id::VARCHAR, digit_count, '0');
CREATE MACRO to_country_code(id) AS
  ['US', 'DE', 'CN', 'AE', 'CA', 'FR', 'JP', 'ZA', 'MX', 'NL', 'IN', 'EG', 'BR', 'IT', 'SG', 'KE'][1 + id % 16];
CREATE MACRO to_hub_code(id) AS to_country_code(id) || '-HUB-' || pad_number(id, 3);
CREATE MACRO to_carrier_code(id) AS 'CARR' || pad_number(id % 40, 2);
CREATE MACRO to_tariff_code(id) AS (1000 + id * 17) || '.' || pad_number(id % 90, 2) || '.00';
CREATE MACRO to_account_code(id) AS 'ACCT-' || pad_number(id, 9);
CREATE MACRO to_address_code(id) AS 'GLN' || reverse(pad_number(id, 13));
CREATE MACRO to_office_code(booking_id) AS to_country_code(booking_id) || '-OFFICE-' || booking_id % 48;
CREATE MACRO to_tracking_number(id) AS '1Z' || pad_number(id % 7, 3) || 'FW' || pad_number(id, 13);
CREATE MACRO to_manifest_number(manifest_id) AS 'MAWB/' || pad_number(manifest_id // 40, 11);
CREATE MACRO to_invoice_number(id) AS 'INV-' || (2024 + id * 3 // booking_count()) || '-' || pad_number(id, 12) || '-AR';
CREATE MACRO to_row_date(id, row_count, day_offset) AS to_date(id * 1092 // row_count + day_offset);
-- Ids rise with time. A child row references one of the 64 parent rows nearest in time, so fan-outs vary.
CREATE MACRO random_parent(id, salt, child_count, parent_count) AS
  greatest(0, floor(id / child_count * parent_count)::BIGINT - random_int(id, salt, 64));
-- 12% of bookings have no account; 10% belong to account 0, a marketplace.
CREATE MACRO random_account(booking_id) AS
  CASE WHEN random_int(booking_id, 101, 100) < 12 THEN NULL WHEN random_int(booking_id, 101, 100) < 22 THEN 0
    ELSE random_zipf(booking_id, 102, account_count(), 20) END;
CREATE MACRO random_note(id, salt) AS random_choice(id, salt, [
  'contact the duty supervisor before releasing the goods to a third party',
  'photograph all seals and record their numbers on the delivery receipt',
  'keep upright and dry, and do not stack more than two pallets high',
  'original documents travel with the goods; signature required on handover']);
-- A shipment's weight determines its service level, its costs and its charges.
CREATE MACRO random_weight(shipment_id) AS ceil(pow(1.25, random_int(shipment_id, 103, 32)))::INTEGER;

CREATE VIEW countries AS SELECT
  to_country_code(id) AS country_code, ['Americas', 'Europe', 'Asia', 'Middle East and Africa'][1 + id % 4] AS trade_zone,
  CASE WHEN id % 4 = 1 THEN 'EUR' ELSE 'USD' END AS currency
FROM slice(16);

CREATE VIEW hubs AS SELECT
  to_hub_code(id) AS hub_code, to_country_code(id) AS country_code,
  random_choice(id, 104, ['Gateway', 'Regional', 'Regional', 'Depot', 'Depot']) AS hub_type
FROM slice(240);

CREATE VIEW carriers AS SELECT
  to_carrier_code(id) AS carrier_code, 'Carrier ' || id || ' International' AS carrier_name,
  ['Ocean', 'Air', 'Road', 'Road', 'Rail'][1 + id % 5] AS transport_mode,
  ['Meridian', 'Polar', NULL][1 + id % 3] AS alliance
FROM slice(40);

CREATE MACRO to_commodity_group(id) AS
  ['Chemicals', 'Electronics', 'Textiles', 'Machinery', 'Medical', 'Vehicle parts', 'Furniture', 'Paper'][1 + id % 8];
CREATE VIEW commodities AS SELECT
  to_tariff_code(id) AS tariff_code, to_commodity_group(id) AS commodity_group,
  id % 16 = 0 OR id % 64 = 1 AS is_hazardous, (id % 8 * 2 + random_int(id, 105, 3))::INTEGER AS duty_percent
FROM slice(500);

CREATE VIEW accounts AS SELECT
  to_account_code(id) AS account_code,
  random_choice(id, 106, ['Northern', 'United', 'Pacific', 'Société']) || ' Trading and Manufacturing ' || id AS account_name,
  random_choice(id, 107, ['Automotive', 'Energy', 'Healthcare', 'Industrial', 'Industrial', 'Technology']) AS industry,
  random_choice(id, 108, ['Strategic', 'Contract', 'Contract', 'Spot', 'Spot', 'Spot']) AS account_tier,
  random_choice(id, 108, [60, 30, 30, 14, 14, 14]) AS credit_days,
  to_country_code(random_zipf(id, 109, 16, 2)) AS country_code
FROM slice(account_count());

CREATE VIEW addresses AS SELECT
  to_address_code(id) AS address_code, to_country_code(random_zipf(id // 16, 110, 16, 2)) AS country_code,
  country_code || ' City ' || random_zipf(id // 16, 111, 200, 3) AS city,
  'Building ' || (1 + id % 16) || ', ' || random_int(id // 16, 112, 9000) || ' ' ||
    random_choice(id // 16, 113, ['Harbour Industrial Estate', 'Old Station Road', 'Airport Business Park']) AS street_line,
  random_choice(id, 114, ['Warehouse', 'Office', 'Residence', 'Plant']) AS address_type,
  CASE WHEN address_type <> 'Office' THEN address_type || ' entrance: ' || random_note(id, 115) END AS access_notes
FROM slice(address_count());

CREATE VIEW bookings AS SELECT
  to_office_code(id) AS office_code, (id // 48)::INTEGER AS booking_number, to_account_code(account_id) AS account_code,
  to_row_date(id, booking_count(), -2) AS booked_date,
  CASE WHEN account_id IS NULL THEN 'Counter' WHEN account_id = 0 THEN 'API'
    ELSE random_choice(id, 116, ['API', 'Portal', 'Portal', 'Agent']) END AS sales_channel,
  CASE WHEN sales_channel = 'API' THEN 'DDP' ELSE random_choice(id, 117, ['EXW', 'FOB', 'CIF']) END AS incoterm,
  to_money(2500 * (1 + random_int(id, 118, 60))) AS quoted_amount,
  'Booked under ' || incoterm || ' terms: ' || random_note(id, 119) AS instructions
FROM (SELECT id, random_account(id) AS account_id FROM slice(booking_count()));

-- 6% of shipments are collected and have no address; 8% go to address 0, and 20% to other frequent ones.
CREATE VIEW shipments AS SELECT
  to_tracking_number(id) AS tracking_number, to_office_code(booking_id) AS office_code,
  (booking_id // 48)::INTEGER AS booking_number,
  to_address_code(CASE WHEN address_class < 6 THEN NULL WHEN address_class < 14 THEN 0
    WHEN address_class < 34 THEN random_zipf(id, 120, address_count(), 2)
    ELSE random_int(id, 121, address_count()) END) AS address_code,
  to_tariff_code(commodity_id) AS tariff_code, to_row_date(id, shipment_count(), 0) AS ship_date,
  CASE WHEN weight < 6 THEN 'Express' WHEN weight < 200 THEN 'Standard' ELSE 'Bulk' END AS service_level,
  CASE service_level WHEN 'Express' THEN 3 WHEN 'Standard' THEN 8 ELSE 25 END AS promised_days,
  ship_date + promised_days + random_choice(id, 122, [-2, -1, -1, 0, 0, 0, 0, 0, 1, 3, 9, NULL]) AS delivered_date,
  weight AS weight_kg, to_money(weight * 1000 * (1 + commodity_id % 8)) AS declared_value,
  to_commodity_group(commodity_id) || ', packed and counted by the shipper; ' || random_note(id, 123) AS goods_description
FROM (SELECT id, random_parent(id, 124, shipment_count(), booking_count()) AS booking_id, random_weight(id) AS weight,
             random_int(id, 125, 100) AS address_class, random_zipf(id, 126, 500, 3) AS commodity_id
      FROM slice(shipment_count()));

CREATE VIEW manifests AS SELECT
  to_carrier_code(id) AS carrier_code, to_manifest_number(id) AS manifest_number,
  to_hub_code(id % 40 * 6 + random_int(id, 127, 6)) AS origin_hub, to_hub_code(random_zipf(id, 128, 240, 3)) AS destination_hub,
  to_row_date(id, manifest_count(), 1) AS departure_date,
  (greatest(0, random_int(id, 129, 48) - 35) * CASE WHEN id % 5 = 0 THEN 8 ELSE 1 END)::INTEGER AS delay_hours,
  CASE WHEN delay_hours > 12 THEN 'Port congestion' WHEN delay_hours > 6 THEN 'Weather'
    WHEN delay_hours > 0 THEN 'Late handover' END AS delay_cause,
  coalesce(delay_cause, 'On schedule') || ' at departure; ' || random_note(id, 130) AS remarks
FROM slice(manifest_count());

-- 7% of legs have no manifest; 15% are consolidated on one manifest a quarter.
CREATE VIEW legs AS SELECT
  id AS leg_id, to_tracking_number(shipment_id) AS tracking_number, to_carrier_code(manifest_id) AS carrier_code,
  CASE WHEN random_int(id, 131, 100) < 93 THEN to_manifest_number(manifest_id) END AS manifest_number,
  to_row_date(id, leg_count(), 1) AS loaded_date, to_money(400 + 70 * random_weight(shipment_id)) AS leg_cost,
  CASE WHEN random_int(id, 132, 100) < CASE WHEN random_weight(shipment_id) < 200 THEN 2 ELSE 12 END
    THEN random_choice(id, 133, ['Damaged', 'Misrouted', 'Customs hold', 'Customs hold']) END AS exception_code,
  coalesce(exception_code, 'Loaded') || ': ' || random_note(id, 134) AS handling_notes
FROM (SELECT id, random_parent(id, 135, leg_count(), shipment_count()) AS shipment_id,
             CASE WHEN random_int(id, 131, 100) < 15 THEN id * 12 // leg_count() * (manifest_count() // 12 + 1)
               ELSE random_parent(id, 136, leg_count(), manifest_count()) END AS manifest_id
      FROM slice(leg_count()));

-- Each booking has one invoice, of which a tenth go to a third party.
CREATE VIEW invoices AS SELECT
  to_invoice_number(id) AS invoice_number,
  to_account_code(CASE WHEN random_int(id, 137, 10) = 0 THEN random_zipf(id, 138, account_count(), 5)
    ELSE random_account(id) END) AS account_code,
  to_row_date(id, booking_count(), 5) AS issued_date,
  CASE WHEN random_int(id, 139, 100) < 3 THEN 'Disputed'
    WHEN random_unit(id, 140) < 0.02 + pow(id / booking_count(), 20) THEN 'Open' ELSE 'Paid' END AS invoice_status,
  CASE WHEN invoice_status = 'Paid' THEN issued_date + 7 * random_int(id, 141, 12)::INTEGER END AS paid_date,
  CASE WHEN invoice_status = 'Paid' THEN random_choice(id, 141, ['Card', 'Transfer', 'Direct debit']) END AS payment_method,
  'Payable without deduction under the standard trading conditions, ' ||
    random_choice(id, 142, ['with interest on overdue amounts', 'with a discount for early settlement']) AS payment_terms
FROM slice(booking_count());

-- 5% of charges are not invoiced; account fees belong to no shipment.
CREATE VIEW charges AS SELECT
  id AS charge_id,
  CASE WHEN random_int(id, 143, 20) > 0
    THEN to_invoice_number(random_parent(shipment_id, 124, shipment_count(), booking_count())) END AS invoice_number,
  CASE WHEN type_name <> 'Account fee' THEN to_tracking_number(shipment_id) END AS tracking_number,
  to_row_date(id, charge_count(), 3) AS charge_date, type_name AS charge_type,
  'Revenue / Forwarding / ' || type_name AS ledger_account,
  to_money(CASE type_name WHEN 'Freight' THEN 900 + 180 * random_weight(shipment_id)
    WHEN 'Fuel' THEN 25 * random_weight(shipment_id) ELSE 1500 * (1 + random_int(id, 144, 8)) END) AS amount
FROM (SELECT id, random_parent(id, 145, charge_count(), shipment_count()) AS shipment_id,
             random_choice(id, 146, ['Freight', 'Freight', 'Freight', 'Freight', 'Freight', 'Freight', 'Fuel', 'Fuel',
                                     'Duty', 'Duty', 'Storage', 'Account fee']) AS type_name
      FROM slice(charge_count()));
