CREATE SEQUENCE numbers START 100;
CREATE TABLE invoices (id serial PRIMARY KEY, number int);
INSERT INTO invoices (number) VALUES (nextval('numbers')) RETURNING 'control', *, lastval();
INSERT INTO invoices (number) VALUES (nextval('numbers')), (nextval('numbers'))
RETURNING *, lastval();
INSERT INTO invoices (number) VALUES (nextval('invoices_id_seq')), (nextval('invoices_id_seq'))
RETURNING currval('invoices_id_seq');
