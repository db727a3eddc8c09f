CREATE TABLE payments (id int PRIMARY KEY, paid_at timestamptz);
INSERT INTO payments VALUES (1, '2020-01-01 10:00+00');
PREPARE with_comparisons AS
  SELECT 'control', id FROM payments WHERE paid_at >= $1 AND paid_at <= $1 + interval '1 day';
EXECUTE with_comparisons('2020-01-01 00:00+00');
PREPARE with_between AS
  SELECT 'between', id FROM payments WHERE paid_at BETWEEN $1 AND $1 + interval '1 day';
EXECUTE with_between('2020-01-01 00:00+00');
