-- A freight forwarder's warehouse. The large tables form chains of different keys:
-- invoices - charges - shipments - legs - manifests, and bookings - shipments - addresses.
CREATE TABLE countries (
  country_code VARCHAR NOT NULL, trade_zone VARCHAR NOT NULL, currency VARCHAR NOT NULL
) DISTRIBUTED REPLICATED;
CREATE TABLE hubs (
  hub_code VARCHAR NOT NULL, country_code VARCHAR NOT NULL, hub_type VARCHAR NOT NULL
) DISTRIBUTED REPLICATED;
CREATE TABLE carriers (
  carrier_code VARCHAR NOT NULL, carrier_name VARCHAR NOT NULL, transport_mode VARCHAR NOT NULL,
  alliance VARCHAR
) DISTRIBUTED REPLICATED;
CREATE TABLE commodities (
  tariff_code VARCHAR NOT NULL, commodity_group VARCHAR NOT NULL, is_hazardous BOOLEAN NOT NULL,
  duty_percent INTEGER NOT NULL
) DISTRIBUTED REPLICATED;
CREATE TABLE accounts (
  account_code VARCHAR NOT NULL, account_name VARCHAR NOT NULL, industry VARCHAR NOT NULL,
  account_tier VARCHAR NOT NULL, credit_days INTEGER NOT NULL, country_code VARCHAR NOT NULL
) DISTRIBUTED BY (account_code);
-- slices per scale factor: 1
CREATE TABLE addresses (
  address_code VARCHAR NOT NULL, country_code VARCHAR NOT NULL, city VARCHAR NOT NULL,
  street_line VARCHAR NOT NULL, address_type VARCHAR NOT NULL, access_notes VARCHAR
) DISTRIBUTED BY (address_code);
-- slices per scale factor: 1
CREATE TABLE bookings (
  office_code VARCHAR NOT NULL, booking_number INTEGER NOT NULL, account_code VARCHAR,
  booked_date DATE NOT NULL, sales_channel VARCHAR NOT NULL, incoterm VARCHAR NOT NULL,
  quoted_amount DECIMAL(9,2) NOT NULL, instructions VARCHAR NOT NULL
) DISTRIBUTED BY (office_code, booking_number);
-- slices per scale factor: 1
CREATE TABLE shipments (
  tracking_number VARCHAR NOT NULL, office_code VARCHAR NOT NULL, booking_number INTEGER NOT NULL,
  address_code VARCHAR, tariff_code VARCHAR NOT NULL, ship_date DATE NOT NULL,
  service_level VARCHAR NOT NULL, promised_days INTEGER NOT NULL, delivered_date DATE,
  weight_kg INTEGER NOT NULL, declared_value DECIMAL(9,2) NOT NULL, goods_description VARCHAR NOT NULL
) DISTRIBUTED BY (tracking_number);
-- slices per scale factor: 1
CREATE TABLE manifests (
  carrier_code VARCHAR NOT NULL, manifest_number VARCHAR NOT NULL, origin_hub VARCHAR NOT NULL,
  destination_hub VARCHAR NOT NULL, departure_date DATE NOT NULL, delay_hours INTEGER NOT NULL,
  delay_cause VARCHAR, remarks VARCHAR NOT NULL
) DISTRIBUTED BY (carrier_code, manifest_number);
-- slices per scale factor: 1
CREATE TABLE legs (
  leg_id BIGINT NOT NULL, tracking_number VARCHAR NOT NULL, carrier_code VARCHAR NOT NULL,
  manifest_number VARCHAR, loaded_date DATE NOT NULL, leg_cost DECIMAL(9,2) NOT NULL,
  exception_code VARCHAR, handling_notes VARCHAR NOT NULL
) DISTRIBUTED BY (tracking_number);
-- slices per scale factor: 1
CREATE TABLE invoices (
  invoice_number VARCHAR NOT NULL, account_code VARCHAR, issued_date DATE NOT NULL,
  invoice_status VARCHAR NOT NULL, paid_date DATE, payment_method VARCHAR, payment_terms VARCHAR NOT NULL
) DISTRIBUTED BY (invoice_number);
-- slices per scale factor: 1
CREATE TABLE charges (
  charge_id BIGINT NOT NULL, invoice_number VARCHAR, tracking_number VARCHAR, charge_date DATE NOT NULL,
  charge_type VARCHAR NOT NULL, ledger_account VARCHAR NOT NULL, amount DECIMAL(9,2) NOT NULL
) DISTRIBUTED BY (charge_id);
