package postgres_test

import "testing"

func TestImportedNumbersOfEveryColumnAreRecordedAfterACutover(t *testing.T) {
	f := parallel(t, `CREATE SEQUENCE down INCREMENT -1; CREATE SEQUENCE invoices;
		CREATE TABLE pay (id int PRIMARY KEY, slip serial, back int DEFAULT nextval('down'), invoice text DEFAULT 'INV-' || nextval('invoices'), pad char(500) DEFAULT '')
		PARTITION BY HASH (id);
		CREATE TABLE pay0 PARTITION OF pay FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE pay1 PARTITION OF pay FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		INSERT INTO pay VALUES (0); INSERT INTO pay SELECT g, 1000 + g, -1000 - g, 'INV-' || 1000 + g FROM generate_series(1, 9000) g WHERE g <> 5`)
	f.cutOver()
	f.eventually(func() bool {
		f.ok(f.side.Rehearse(f.ctx))
		return f.text("SELECT count(imported) FROM _tidemark.counters") == "3"
	})
	f.want("SELECT string_agg(imported::text, ' ' ORDER BY column_name) FROM _tidemark.counters",
		"{[-10000,-1005),[-1004,-1000)} {[1001,1005),[1006,10001)} {[1001,1005),[1006,10001)}")
}
