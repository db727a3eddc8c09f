SET client_min_messages = warning;
DROP TABLE IF EXISTS reissued_passes;
CREATE TABLE reissued_passes (
  holder text PRIMARY KEY,
  serial_number serial,
  barcode text DEFAULT 'P-' || currval('reissued_passes_serial_number_seq'));
INSERT INTO reissued_passes (holder) VALUES ('ana');
UPDATE reissued_passes SET serial_number = DEFAULT, barcode = DEFAULT RETURNING 'control', *;
UPDATE reissued_passes SET barcode = DEFAULT, serial_number = DEFAULT RETURNING *;
