package realdb

import "testing"

func TestComparedReadsFindDriftAndRaiseNoFalseAlarm(t *testing.T) {
	m := migrate(t, setup{
		schema: acct + "ALTER TABLE acct ADD rate numeric DEFAULT 1.50, ADD seen timestamptz DEFAULT now(), ADD secret text DEFAULT 's'",
		file:   "compare_reads: 100%\nmapping: {acct: {columns: {secret: {exclude: true}}}}",
	})
	m.cli.CheckComparedReads("acct", "bal", func() { m.asAdmin("UPDATE acct SET bal = 7 WHERE id = 3") })
}
