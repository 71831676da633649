package postgres_test

import (
	"testing"
)

func TestPeriodOfAForeignKeyHasToBeCovered(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "")
	if f.text("current_setting('server_version_num')::int < 180000") == "true" {
		t.Skip("PERIOD came with PostgreSQL 18")
	}
	f.exec(`CREATE TABLE rate (id int PRIMARY KEY, kind int4range, valid int4range, UNIQUE (kind, valid WITHOUT OVERLAPS));
		CREATE TABLE fee (id int PRIMARY KEY, kind int4range, valid int4range, FOREIGN KEY (kind, PERIOD valid) REFERENCES rate (kind, PERIOD valid));
		INSERT INTO rate VALUES (1, '[1,2)', '[0,10)'), (2, '[1,2)', '[10,20)')`)
	f.replan()
	f.prepare()
	f.cutOver()
	for _, step := range []struct {
		table          string
		id             int
		valid, orphans string
	}{{"fee", 1, "[5,15)", ""}, {"fee", 2, "[12,25)", "at [2] "}, {"fee", 2, "[12,14)", ""}, {"rate", 2, "[10,16)", ""}, {"rate", 2, "[10,14)", "at [1] "}} {
		f.ok(f.apply(f.put(step.table, step.id, "[1,2)", step.valid)))
		f.vetted(step.orphans)
	}
}
