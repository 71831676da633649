package realdb

import "testing"

func TestNestedColumnThatIsDroppedAndMadeAgainKeepsItsField(t *testing.T) {
	m := migrate(t, setup{
		schema: acct + "ALTER TABLE acct ADD at timestamptz; UPDATE acct SET at = '2020-01-01 00:00:00.000001Z'",
		file:   "mapping: {acct: {columns: {bal: {field: a.bal}, note: {field: a.note}, at: {field: a.at}}}}",
	})
	m.cutover()
	m.asAdmin("ALTER TABLE acct DROP note")
	m.awaitHalt("acct")
	m.asAdmin("ALTER TABLE acct ADD note text, DROP at, ADD at text")
	m.cli.Refused("nested field", "recopy", "acct", "--reuse-fields") // that of the microseconds
	m.asAdmin("ALTER TABLE acct DROP at, ADD at timestamptz")
	m.cli.Refused("--reuse-fields", "recopy", "acct")
	m.cli.Must("recopy", "acct", "--reuse-fields")
	m.cli.Ready()
	m.wantReply(creditAccount, `"bal":1`, `"note":"x"`)
	m.rollback()
	m.wantRows("SELECT bal, note, extract(microseconds FROM at) FROM acct WHERE id = 1", "(1,x,1)")
}
